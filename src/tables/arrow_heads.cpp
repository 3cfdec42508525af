// The slots and numbers here are those of Schema.fbs and Message.fbs in Arrow's specification.
#include "tables/arrow_heads.h"

#include <flatbuffers/flatbuffer_builder.h>

namespace freezeframe::tables {
namespace {

using Builder = flatbuffers::FlatBufferBuilder;
using Offset = flatbuffers::Offset<void>;

enum class MessageKind : std::uint8_t { schema = 1, dictionary = 2, batch = 3 };
enum class ArrowType : std::uint8_t {
  integer = 2,
  floating = 3,
  utf8 = 5,
  boolean = 6,
  timestamp = 10,
  fixed_binary = 15
};
constexpr std::int16_t version_5 = 4;
constexpr std::int16_t little_endian = 0;
constexpr std::int16_t nanoseconds = 3;

// A table with these in its first slots. A null offset leaves its slot out.
template <class... Value>
Offset table_of(Builder& builder, Value... values) {
  const auto start = builder.StartTable();
  flatbuffers::voffset_t slot = 0;
  [[maybe_unused]] const auto add = [&]<class T>(T value) {
    const auto field = flatbuffers::FieldIndexToOffset(slot++);
    if constexpr (!std::is_scalar_v<T>) {
      builder.AddOffset(field, value);
    } else if constexpr (sizeof(T) == 1) {
      builder.AddElement<std::uint8_t>(field, static_cast<std::uint8_t>(value), 0);
    } else {
      builder.AddElement<T>(field, value, 0);
    }
  };
  (add(values), ...);
  return {builder.EndTable(start)};
}

std::pair<ArrowType, Offset> arrow_type_of(Builder& builder, const ColumnSpec& spec) {
  using enum ColumnType;
  const auto size = static_cast<std::int32_t>(spec.size);
  switch (spec.type) {
    case float32:
    case float64:
      return {ArrowType::floating, table_of(builder, static_cast<std::int16_t>(size / 4))};
    case boolean:
      return {ArrowType::boolean, table_of(builder)};
    case instant:
      return {ArrowType::timestamp, table_of(builder, nanoseconds, builder.CreateString("UTC"))};
    case blob:
      return {ArrowType::fixed_binary, table_of(builder, size)};
    case label:
    case padded_text:
    case text:
      return {ArrowType::utf8, table_of(builder)};
    default:
      return {ArrowType::integer,
              table_of(builder, 8 * size, spec.type != uint16 && spec.type != uint32)};
  }
}

Offset field_for(Builder& builder, const ColumnSpec& spec, std::uint64_t place) {
  const auto name = builder.CreateString(spec.name);
  const auto [kind, type] = arrow_type_of(builder, spec);
  Offset dictionary;
  if (spec.type == ColumnType::label)
    dictionary = table_of(builder, place, table_of(builder, std::int32_t{32}, true));
  const auto children = builder.CreateVector(std::vector<Offset>());
  Offset notes;
  if (!spec.unit.empty()) {
    const auto key = builder.CreateString("unit");
    const Offset note = table_of(builder, key, builder.CreateString(spec.unit));
    notes = builder.CreateVector(&note, 1).Union();
  }
  return table_of(builder, name, true, kind, type, dictionary, children, notes);
}

Offset batch_for(Builder& builder, const BodyLayout& body) {
  const auto nodes = builder.CreateVectorOfStructs(body.nodes);
  const auto buffers = builder.CreateVectorOfStructs(body.buffers);
  return table_of(builder, std::uint64_t{body.rows}, nodes, buffers);
}

Bytes message_of(Builder& builder, MessageKind kind, Offset content, std::uint64_t body_size) {
  builder.Finish(table_of(builder, version_5, kind, content, body_size));
  return {builder.GetBufferPointer(), builder.GetBufferPointer() + builder.GetSize()};
}

}  // namespace

Bytes schema_head(std::span<const ColumnSpec> specs) {
  Builder builder;
  std::vector<Offset> fields;
  for (const ColumnSpec& spec : specs) fields.push_back(field_for(builder, spec, fields.size()));
  const Offset schema = table_of(builder, little_endian, builder.CreateVector(fields));
  return message_of(builder, MessageKind::schema, schema, 0);
}

Bytes dictionary_head(std::size_t id, const BodyLayout& body) {
  Builder builder;
  const Offset dictionary = table_of(builder, std::uint64_t{id}, batch_for(builder, body));
  return message_of(builder, MessageKind::dictionary, dictionary, body.size);
}

Bytes batch_head(const BodyLayout& body) {
  Builder builder;
  return message_of(builder, MessageKind::batch, batch_for(builder, body), body.size);
}

}  // namespace freezeframe::tables
