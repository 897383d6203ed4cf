# `fstat` of a cached link's descriptor gave `ESTALE` after its removal

**Found** by an independent tester (a model), for 29 of 30 `O_PATH` descriptors.

**Cause.** The mount keeps the last attributes of a file when it answers a lookup with `O_PATH`. A cached name needs no lookup.

**Fix.** The fill of a link stores them too, which costs one `struct stat` for each cached link.

**Test.** `test_descriptor_of_a_cached_link_has_attributes_after_its_removal`. The tester's script shows 0 of 10.
