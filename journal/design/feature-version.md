# A cluster feature version

**Problem.** A node refuses a structure with an unknown field, so each new field had become a second method.

**Encoding.** Trailing fields that have their defaults are omitted.

| Option | Result |
|---|---|
| Each extended structure states its released field count | Unchanged bytes, but one forgotten constant breaks every upgrade. |
| Omit in all structures (chosen) | Appending a field is safe without further steps. A default can never change. |
| Skip unknown fields when decoding | Needs lengths, and a node would silently drop the meaning of a field. |

Two traps. The map's update carries a checksum of its encoded bytes, which the older release recomputes, so the map's types keep
their released fields. And a decoder reads a nested structure into the default that its *parent* specifies, so the encoder compares
with that value, not with the nested type's own default.

**Activation.** A node cannot state its version in its report, because the older controller would refuse the report. The new
controller therefore asks each node, and stops at the first that refuses or is silent. A dead node blocks the version until it is
upgraded or removed: it could otherwise return with the old program, win an election and read rows that it does not know.
The version is also the format number of the data directory, which the older release already refuses with a clear message.
