// A column for each name and unit among the channels; or several, if no type holds them all.
#include <set>

#include "base/bytes.h"
#include "base/numbers.h"
#include "tables/value_columns.h"
#include "text/channel_columns.h"

namespace freezeframe::tables {
namespace {

// The narrowest that holds each of them exactly.
std::optional<Field> common_field(const std::set<Field>& fields) {
  using enum ChannelType;
  const auto has = [&](ChannelType type) {
    return std::ranges::count(fields, type, &Field::type) > 0;
  };
  if (fields.size() == 1 || (fields.begin()->type == text && fields.rbegin()->type == text))
    return *fields.rbegin();
  if (has(text) || has(blob)) return std::nullopt;
  if (has(float32) || has(float64)) {
    if (has(int16) || has(int32) || has(int64)) return std::nullopt;
    return field_of(has(float64) ? float64 : float32);
  }
  if (has(int64)) return field_of(int64);
  if (has(int32) || (has(int16) && has(uint16))) return field_of(int32);
  return field_of(has(int16) ? int16 : uint16);
}

// As NumPy names it.
std::string type_name(Field field) {
  if (!is_bytes(field.type)) return std::string(name_of(field.type));
  return (field.type == ChannelType::text ? "bytes" : "void") + std::to_string(8 * field.size);
}

template <class T>
void copy_every(const std::uint8_t* from, std::size_t stride, std::size_t count, std::uint8_t* to) {
#pragma GCC unroll 4
  for (std::size_t i = 0; i < count; ++i)
    std::memcpy(to + i * sizeof(T), from + i * stride, sizeof(T));
}

// From one channel to its column.
struct Move {
  std::size_t column = 0;
  std::size_t offset = 0;
  Field from;
  Field to;

  // For `count` values that lie `stride` apart.
  void apply(const std::uint8_t* value, std::size_t stride, std::size_t count,
             std::uint8_t* out) const {
    if (from == to && stride == to.size && to.type != ChannelType::boolean)
      return void(std::copy_n(value, count * stride, out));
    if (from == to && to.size == 4) return copy_every<std::uint32_t>(value, stride, count, out);
    if (from == to && to.size == 8) return copy_every<std::uint64_t>(value, stride, count, out);
    if (from == to && to.size == 2) return copy_every<std::uint16_t>(value, stride, count, out);
    for (std::size_t i = 0; i < count; ++i) convert(value + i * stride, out + i * to.size);
  }

  void convert(const std::uint8_t* value, std::uint8_t* out) const {
    if (to.type == ChannelType::boolean) {
      *out = *value != 0 ? 1 : 0;
    } else if (is_bytes(to.type)) {
      std::fill(std::copy_n(value, from.size, out), out + to.size, 0);
    } else if (to.type == ChannelType::float64) {
      store(out, number_at(value, from.type));
    } else if (to.type == ChannelType::float32) {
      store(out, static_cast<float>(number_at(value, from.type)));
    } else {
      const auto number = static_cast<std::int64_t>(number_at(value, from.type));
      std::memcpy(out, &number, to.size);
    }
  }
};

class WideColumns final : public WideValues {
 public:
  WideColumns(Shapes shapes, std::vector<ColumnSpec>& specs) {
    std::vector<std::string> reserved{"sensor", "stamp", "time", "state", "reason", "flags"};
    if (specs.front().name == "at") reserved.emplace_back("at");
    ChannelColumns named(std::move(reserved));
    for (const auto& shape : shapes) named.add(shape);
    std::vector<std::set<Field>> fields(named.columns().size());
    for (const auto& shape : shapes) {
      for (const auto& source : *named.sources(shape)) fields[source.column].insert(source.field);
    }
    std::map<std::pair<std::size_t, Field>, std::size_t> places;
    std::vector<std::size_t> shapes_in;
    for (const auto& shape : shapes) {
      Plan& plan = plans_.emplace_back(Plan{size_of(shape->layout)});
      for (const auto& [column, field, offset] : *named.sources(shape)) {
        const std::optional<Field> common = common_field(fields[column]);
        const Field held_as = common.value_or(field);
        const auto [place, fresh] = places.try_emplace({column, held_as}, specs_.size());
        if (fresh) specs_.push_back(spec_of(named.columns()[column], held_as, !common));
        shapes_in.resize(specs_.size());
        specs_[place->second].nullable = ++shapes_in[place->second] < shapes.size();
        plan.moves.push_back({place->second, offset, field, held_as});
      }
      std::ranges::sort(plan.moves, {}, &Move::offset);
    }
    // A channel may be named as another is with its type.
    std::set<std::string> names;
    for (ColumnSpec& spec : specs_) {
      while (!names.insert(spec.name).second) spec.name.insert(0, "values.");
    }
    specs.insert(specs.end(), specs_.begin(), specs_.end());
  }

  void append(const PagePart& part, std::span<const std::uint32_t> shapes,
              ColumnData* columns) const override {
    const std::size_t count = part.size();
    std::vector<std::uint8_t*> values(specs_.size());
    std::vector<std::uint8_t*> missing(specs_.size());
    for (std::size_t i = 0; i < specs_.size(); ++i) {
      values[i] = columns[i].values.extend(count * specs_[i].size);
      if (!specs_[i].nullable) continue;
      missing[i] = columns[i].missing.extend(count);
      std::memset(values[i], 0, count * specs_[i].size);
      std::memset(missing[i], 1, count);
    }
    // A run is read once for each column, so it should stay in the first-level cache.
    constexpr std::size_t run_max = 256;
    for (std::size_t first = 0, end = 0; first < count; first = end) {
      while (end < std::min(count, first + run_max) && shapes[end] == shapes[first]) ++end;
      const Plan& plan = plans_[shapes[first]];
      const std::uint8_t* record = part.records.values_of(part.first + first).data();
      for (const Move& move : plan.moves) {
        move.apply(record + move.offset, plan.size, end - first,
                   values[move.column] + first * move.to.size);
        if (missing[move.column] != nullptr)
          std::memset(missing[move.column] + first, 0, end - first);
      }
    }
  }

  void append_run(std::uint32_t shape, std::span<const std::uint8_t* const> values,
                  std::size_t rows_before, std::size_t count, ColumnData* columns) const override {
    const Plan& plan = plans_[shape];
    for (std::size_t channel = 0; const Move& move : plan.moves) {
      ColumnData& column = columns[move.column];
      move.apply(values[channel++], move.from.size, count,
                 column.values.extend(count * move.to.size));
      if (specs_[move.column].nullable) std::memset(column.missing.extend(count), 0, count);
    }
    if (plan.moves.size() == specs_.size()) return;
    for (std::size_t i = 0; i < specs_.size(); ++i) {
      if (!specs_[i].nullable || columns[i].missing.size() > rows_before) continue;
      std::memset(columns[i].values.extend(count * specs_[i].size), 0, count * specs_[i].size);
      std::memset(columns[i].missing.extend(count), 1, count);
    }
  }

 private:
  struct Plan {
    std::size_t size = 0;     // Of a record's values.
    std::vector<Move> moves;  // One for each channel, in their order.
  };

  static ColumnSpec spec_of(const ChannelColumns::Column& column, Field field, bool names_type) {
    ColumnSpec spec(column.shares_name ? column.name_and_unit() : column.name,
                    column_type_of(field.type), field.size);
    if (names_type) spec.name += ':' + type_name(field);
    spec.unit = column.unit;
    spec.channel = column.channel;
    return spec;
  }

  std::vector<ColumnSpec> specs_;
  std::vector<Plan> plans_;  // By shape.
};

}  // namespace

std::unique_ptr<WideValues> wide_columns(Shapes shapes, std::vector<ColumnSpec>& specs) {
  return std::make_unique<WideColumns>(shapes, specs);
}

}  // namespace freezeframe::tables
