# The codec is derived from C++ types

The usual choices are FlatBuffers and protobuf. Both generate types with plain integers for ids, and neither carries
`Result<T>`, `std::variant` or shared byte slices, so each message would exist twice with a conversion in between: about
150 messages and rows. Boost.PFR enumerates the fields of an aggregate, which leaves about 200 lines for varints and
bounds checks.

What is given up: a schema for other languages, and the removal of fields. Each aggregate is prefixed with its field
count, so appended fields read as defaults from older data, and newer data is refused instead of misread. No speed
comparison was made.
