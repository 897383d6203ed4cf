# A readable stripe with damage in many fragments was never repaired

- **Found by:** a lead of the independent test of redundancy, reproduced in the simulation.
- **Symptom:** eight fragments of 8+4 each had one bad block, four per offset. Clients could read the stripe, but it stayed without redundancy.
- **Cause:** a repair needed eight wholly intact fragments.
- **Fix:** it falls back to the block-by-block read of clients, and checks the result against the stripe's checksums.
- **Test:** the added lines of `StripeClientTest.FragmentsDamagedInDifferentBlocksAreCombined` failed before the fix.
