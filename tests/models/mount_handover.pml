// The handover of src/fuse/restart/handover_channel.h. Either daemon can crash at any step, and each
// wait of the previous one can time out. Check it with `spin -search mount_handover.pml`.
// -DSERVES_WITHOUT_COMMIT and -DABORTS_FROM_THE_START plant bugs.
mtype = { ready, state, loaded, commit };
chan to_successor = [2] of { mtype };
chan to_predecessor = [2] of { mtype };
bool is_alive[2] = true;
bool is_serving[2];
bool is_abort_enabled[2];
bool is_aborted;
// The predecessor has served a request since it saved its state.
bool is_state_stale;

active proctype predecessor() {
  atomic { is_serving[0] = true; is_abort_enabled[0] = true; run successor(); run faults() };
  if :: to_predecessor?ready :: goto cancel fi;
  is_serving[0] = false;
  to_successor!state;
  if :: to_predecessor?loaded :: goto cancel fi;
  is_abort_enabled[0] = false;
  if
  :: atomic { is_alive[0] && is_alive[1] -> to_successor!commit }; is_alive[0] = false; goto finish
  :: else -> is_abort_enabled[0] = true
  fi;
cancel:
  // It resumes before it kills the successor.
  atomic { is_serving[0] = is_alive[0]; is_state_stale = is_alive[0] };
  is_alive[1] = false;
finish:
  skip
}

proctype successor() {
#ifdef ABORTS_FROM_THE_START
  is_abort_enabled[1] = true;
#endif
  to_predecessor!ready;
end_state:
  to_successor?state;
  to_predecessor!loaded;
#ifndef SERVES_WITHOUT_COMMIT
end_commit:
  to_successor?commit;
#endif
  atomic { is_abort_enabled[1] = is_alive[1]; is_serving[1] = is_alive[1] }
}

// Crashes, the two supervisors, and the invariants.
proctype faults() {
end:
  do
  :: is_alive[0] = false
  :: is_alive[1] = false
  :: atomic { !is_alive[0] && is_abort_enabled[0] -> is_aborted = true }
  :: atomic { !is_alive[1] && is_abort_enabled[1] -> is_aborted = true }
  :: assert(!(is_alive[1] && is_serving[1] && (is_state_stale || (is_alive[0] && is_serving[0]))))
  :: assert(!(is_aborted && ((is_alive[0] && is_serving[0]) || (is_alive[1] && is_serving[1]))))
  od
}
