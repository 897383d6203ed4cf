/* One home shard ends sessions, and tells one other shard directly and through the FenceRelay.
 * Invariant: the shard has committed every session of the version that it counts as acknowledging.
 * two_phase_expiry.py builds on that. See journal/performance/background-fan-out.md.
 *
 * Run: spin -run -E fence_relay.pml
 * With -DIGNORE_BASE, -DIGNORE_FAILURE or -DJOIN_RUNNING_ROUND before -run, it finds a violation. */
#define SESSION_COUNT 3
#define SESSIONS_OF(version) ((1 << (version)) - 1)

/* Sets of sessions are bit masks. */
byte ended_count, logged_sessions;
/* The leader of the home shard. A direct call is in flight if direct_version is not 0. */
byte version, base_version, acknowledged_version, direct_version;
bool has_direct_reply;
mtype = {idle, sent, queued, running, succeeded, failed};
mtype relay_call = idle;
/* The leader of the relay's shard. */
byte next_sessions, round_sessions;
bool has_round_reply;

active proctype cluster() {
  do
  :: d_step { ended_count < SESSION_COUNT -> ended_count++ }
  :: d_step { relay_call == idle && version != ended_count ->
       base_version = version; version = ended_count; relay_call = sent }
  :: d_step { relay_call == sent ->
       next_sessions = next_sessions | (SESSIONS_OF(version) & ~SESSIONS_OF(base_version));
       relay_call = queued }
#ifdef JOIN_RUNNING_ROUND
  :: d_step { relay_call == queued && round_sessions != 0 -> relay_call = running }
#endif
  :: d_step { round_sessions == 0 && next_sessions != 0 ->
       round_sessions = next_sessions; next_sessions = 0;
       relay_call = (relay_call == queued -> running : relay_call) }
  :: d_step { round_sessions != 0 ->
       logged_sessions = logged_sessions | round_sessions; has_round_reply = true }
  :: has_round_reply = false
#ifdef IGNORE_FAILURE
  :: has_round_reply = true
#endif
  :: d_step { round_sessions != 0 ->
       relay_call = (relay_call == running -> (has_round_reply -> succeeded : failed) : relay_call);
       round_sessions = 0; has_round_reply = false }
  :: d_step { relay_call == succeeded
#ifndef IGNORE_BASE
       -> acknowledged_version = (acknowledged_version == base_version -> version : acknowledged_version);
#else
       -> acknowledged_version = version;
#endif
       relay_call = idle }
  /* A timeout of the relayed call. */
  :: relay_call = idle
  :: d_step { relay_call == idle && direct_version == 0 && acknowledged_version != version ->
       direct_version = version }
  :: d_step { direct_version != 0 ->
       logged_sessions = logged_sessions | SESSIONS_OF(direct_version); has_direct_reply = true }
  :: has_direct_reply = false
  :: d_step { acknowledged_version = (has_direct_reply -> direct_version : acknowledged_version);
       direct_version = 0; has_direct_reply = false }
  /* A new leader of the relay's shard, to which the router resends. */
  :: d_step { next_sessions = 0; round_sessions = 0; has_round_reply = false;
       relay_call = (relay_call == idle -> idle : sent) }
  /* A new leader of the home shard. */
  :: d_step { version = 0; acknowledged_version = 0; direct_version = 0; has_direct_reply = false;
       relay_call = idle }
  :: assert((SESSIONS_OF(acknowledged_version) & ~logged_sessions) == 0)
  od
}
