// The columns `channel`, `value` and `unit`; and, if any channel needs them, `value:int64` for
// exact integers and `value:text` for text and blobs.
#include "base/bytes.h"
#include "base/numbers.h"
#include "tables/value_columns.h"
#include "text/cells.h"
#include "text/channel_columns.h"

namespace freezeframe::tables {
namespace {

class LongColumns final : public ValueColumns {
 public:
  LongColumns(Shapes shapes, std::vector<ColumnSpec>& specs) {
    ColumnSpec channels("channel", ColumnType::label);
    ColumnSpec units("unit", ColumnType::label);
    LabelSet channel_labels(channels);
    LabelSet unit_labels(units);
    for (const auto& shape : shapes) {
      Plan& plan = plans_.emplace_back(Plan{shape->layout});
      for (const Channel& channel : shape->channels) {
        plan.channels.push_back(channel_labels.place_of(channel.name));
        plan.units.push_back(unit_labels.place_of(unit_label(channel)));
        has_integers_ = has_integers_ || channel.field.type == ChannelType::int64;
        has_bytes_ = has_bytes_ || is_bytes(channel.field.type);
      }
    }
    specs.push_back(std::move(channels));
    specs.emplace_back("value", ColumnType::float64).nullable = has_bytes_;
    specs.push_back(std::move(units));
    if (has_integers_) specs.push_back(nullable({"value:int64", ColumnType::int64}));
    if (has_bytes_) specs.push_back(nullable({"value:text", ColumnType::text}));
  }

  void append(const PagePart& part, std::span<const std::uint32_t> shapes,
              ColumnData* columns) const override {
    for (std::size_t i = 0; i < part.size(); ++i) {
      const auto& [layout, channels, units] = plans_[shapes[i]];
      columns[0].values.append(channels.data(), std::span(channels).size_bytes());
      columns[2].values.append(units.data(), std::span(units).size_bytes());
      ByteSpan rest = part.records.values_of(part.first + i);
      for (const Field field : layout) {
        columns[1].values.push(is_bytes(field.type) ? 0.0 : number_at(rest.data(), field.type));
        if (has_integers_) append_integer(field, rest, columns[3]);
        if (has_bytes_) {
          columns[1].missing.push(is_bytes(field.type));
          append_bytes(field, rest, columns[has_integers_ ? 4 : 3]);
        }
        rest = rest.subspan(field.size);
      }
    }
  }

 private:
  struct Plan {
    Layout layout;
    std::vector<std::uint32_t> channels;
    std::vector<std::uint32_t> units;
  };

  static void append_integer(Field field, ByteSpan value, ColumnData& column) {
    const bool is_integer = field.type == ChannelType::int64;
    column.values.push<std::int64_t>(is_integer ? load<std::int64_t>(value.data()) : 0);
    column.missing.push(!is_integer);
  }

  static void append_bytes(Field field, ByteSpan value, ColumnData& column) {
    std::string text;
    if (field.type == ChannelType::text) text = text_in(value.first(field.size));
    if (field.type == ChannelType::blob) append_value(text, field, value, Notation::table);
    column.push_text(text);
    column.missing.push(!is_bytes(field.type));
  }

  std::vector<Plan> plans_;  // By shape.
  bool has_integers_ = false;
  bool has_bytes_ = false;
};

}  // namespace

std::unique_ptr<ValueColumns> long_columns(Shapes shapes, std::vector<ColumnSpec>& specs) {
  return std::make_unique<LongColumns>(shapes, specs);
}

}  // namespace freezeframe::tables
