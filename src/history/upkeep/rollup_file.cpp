#include "history/upkeep/rollup_file.h"

#include <algorithm>
#include <cmath>

#include "history/blocks/column.h"
#include "wire/quality.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// The bits of a cell's first byte.
constexpr std::uint8_t has_narrow_bounds = 1;
constexpr std::uint8_t has_radians = 2;
constexpr std::uint8_t has_degrees = 4;
constexpr std::uint8_t has_huge_sum = 8;

constexpr int direction_low_bits = 20;

std::uint64_t ticks(Instant at) { return at.time_since_epoch().count(); }

void put_number(Bytes& out, std::uint64_t number) {
  std::array<std::uint8_t, varint_size_max> bytes{};
  out.insert(out.end(), bytes.data(), put_varint(bytes.data(), number));
}

// How a sum is split depends on the order in which it was added up. This takes the nearest double
// each time, so that replicas write the same files wherever they have cut their blocks.
void put_sum(Bytes& out, std::span<const double> partials) {
  const auto with_sum = [](std::span<const double> sum) {
    return Aggregate{1, 0, 0, {sum.begin(), sum.end()}};
  };
  Aggregate::Partials nearest;
  for (Aggregate rest = with_sum(partials); !rest.sum.empty(); rest.count = 1) {
    nearest.insert(nearest.begin(), rest.mean());
    rest.merge(with_sum(std::array{-nearest.front()}));
  }
  out.push_back(nearest.size());
  for (const double partial : nearest) codec::Writer(out).put(partial);
}

template <class Partials>
bool get_sum(codec::Reader& in, Partials& into) {
  into.resize(in.next<std::uint8_t>());
  for (double& partial : into) partial = in.next<double>();
  return std::ranges::all_of(into, [](double partial) { return std::abs(partial) < 0x1p1000; });
}

void put_direction(Bytes& out, const Direction& direction) {
  for (const auto [high, low] : {direction.sines, direction.cosines}) {
    const std::int64_t upper = high + (low >> direction_low_bits);
    put_number(out, static_cast<std::uint64_t>(upper) << 1 ^ (upper >> 63));
    put_number(out, low % (1 << direction_low_bits));
  }
}

Direction next_direction(codec::Reader& in) {
  Direction direction;
  for (Direction::Sum* sum : {&direction.sines, &direction.cosines}) {
    const std::uint64_t upper = next_varint(in);
    sum->high = static_cast<std::int64_t>(upper >> 1 ^ -(upper & 1));
    sum->low = static_cast<std::int64_t>(next_varint(in) % (1 << direction_low_bits));
  }
  return direction;
}

void put_cell(Bytes& out, const RollupCell& cell, const Field& field) {
  const Aggregate& totals = cell.totals;
  put_number(out, totals.count);
  if (totals.count == 0) return;
  const auto is_narrow = [](double bound) {
    return std::abs(bound) < 1e38 && static_cast<float>(bound) == bound;
  };
  const bool narrow = is_narrow(totals.min) && is_narrow(totals.max);
  out.push_back((narrow ? has_narrow_bounds : 0) | (totals.direction ? has_radians : 0) |
                (cell.in_degrees ? has_degrees : 0) | (totals.huge_sum.empty() ? 0 : has_huge_sum));
  for (const double bound : {totals.min, totals.max})
    narrow ? codec::Writer(out).put(static_cast<float>(bound)) : codec::Writer(out).put(bound);
  put_sum(out, {totals.sum.data(), totals.sum.size()});
  if (!totals.huge_sum.empty()) put_sum(out, totals.huge_sum);
  if (totals.direction) put_direction(out, *totals.direction);
  if (cell.in_degrees) put_direction(out, *cell.in_degrees);
  if (field.type == ChannelType::int64) codec::Writer(out).put(cell.integers);
}

bool get_cell(codec::Reader& in, const Field& field, RollupCell& cell) {
  Aggregate& totals = cell.totals;
  totals.count = next_varint(in);
  if (totals.count == 0) return in.ok();
  const auto bits = in.next<std::uint8_t>();
  for (double* bound : {&totals.min, &totals.max})
    *bound = (bits & has_narrow_bounds) != 0 ? in.next<float>() : in.next<double>();
  if (!get_sum(in, totals.sum) || ((bits & has_huge_sum) != 0 && !get_sum(in, totals.huge_sum)))
    return false;
  if ((bits & has_radians) != 0) totals.direction = next_direction(in);
  if ((bits & has_degrees) != 0) cell.in_degrees = next_direction(in);
  if (field.type == ChannelType::int64) in.get(cell.integers);
  return in.ok();
}

void put_cells(Bytes& out, const std::vector<RollupCell>& cells, const Layout& layout) {
  for (std::size_t i = 0; i < layout.size(); ++i) put_cell(out, cells[i], layout[i]);
}

bool get_cells(codec::Reader& in, const Layout& layout, std::vector<RollupCell>& cells) {
  cells.resize(layout.size());
  for (std::size_t i = 0; i < layout.size(); ++i) {
    if (!get_cell(in, layout[i], cells[i])) return false;
  }
  return true;
}

// It stands where a row would start that has no gap before it and no length.
constexpr std::uint16_t partly_bad_mark = 0;

bool get_partly_bad(codec::Reader& in, RollupRow& row) {
  while (in.left() > sizeof partly_bad_mark &&
         codec::Reader(in).next<std::uint16_t>() == partly_bad_mark) {
    in.take(sizeof partly_bad_mark);
    PartlyBad part{next_varint(in)};
    if (!get_cells(in, *row.layout, part.cells)) return false;
    BadWords words;
    for (std::size_t i = 0; i < row.layout->size(); ++i) {
      if ((*row.layout)[i].type == ChannelType::uint16) words.push_back(part.is_bad_in(i));
    }
    if (!row.partly_bad.emplace(words, std::move(part)).second) return false;
  }
  return true;
}

tl::unexpected<Error> malformed() { return fail(ErrorCode::damaged, "a rollup is malformed"); }

}  // namespace

void RollupCell::add(const Field& field, const std::uint8_t* values, std::size_t count) {
  const bool is_real = field.type == ChannelType::float32 || field.type == ChannelType::float64;
  if (totals.count == 0 && is_real) totals.direction = in_degrees = Direction();
  totals.add(field.type, values, field.size, count);
  for (const auto& [unit, direction] : {std::pair(AngleUnit::radians, &totals.direction),
                                        std::pair(AngleUnit::degrees, &in_degrees)}) {
    if (std::max(-totals.min, totals.max) > 1.01 * full_turn(unit)) direction->reset();
    if (*direction) (*direction)->add(unit, field.type, values, field.size, count);
  }
  for (std::size_t i = 0; field.type == ChannelType::int64 && i < count; ++i) {
    const auto value = load<std::int64_t>(values + i * field.size);
    integers.cover({value, value});
  }
}

void RollupCell::merge(const RollupCell& other) {
  if (other.totals.count == 0) return;
  if (totals.count == 0 || !other.in_degrees) {
    in_degrees = other.in_degrees;
  } else if (in_degrees) {
    in_degrees->merge(*other.in_degrees);
  }
  totals.merge(other.totals);
  integers.cover(other.integers);
}

bool PartlyBad::is_bad_in(std::size_t word) const {
  const double least = cells[word].totals.min;
  return !(least >= 0 && least <= UINT16_MAX) || is_bad_quality(static_cast<std::uint16_t>(least));
}

PartlyBad& RollupRow::part_for(const BadWords& words) {
  PartlyBad& part = partly_bad[words];
  part.cells.resize(cells.size());
  return part;
}

void RollupRow::add(const Record& record) {
  const auto for_each_value = [&](auto visit) {
    const std::uint8_t* value = record.values.data();
    for (std::size_t i = 0; i < layout->size(); value += (*layout)[i++].size) visit(i, value);
  };
  std::vector<RollupCell>* into = &cells;
  if ((record.flags & flag::bad_data) != 0) {
    ++bad;
    BadWords words;
    for_each_value([&](std::size_t i, const std::uint8_t* value) {
      if ((*layout)[i].type == ChannelType::uint16)
        words.push_back(is_bad_quality(load<std::uint16_t>(value)));
    });
    if (words.empty() || !is_partly_bad(record.flags)) return;
    PartlyBad& part = part_for(words);
    ++part.records;
    into = &part.cells;
  }
  for_each_value(
      [&](std::size_t i, const std::uint8_t* value) { (*into)[i].add((*layout)[i], value, 1); });
}

void RollupRow::merge(const RollupRow& other) {
  const auto merge_cells = [](std::vector<RollupCell>& into, const std::vector<RollupCell>& more) {
    for (std::size_t i = 0; i < into.size(); ++i) into[i].merge(more[i]);
  };
  bad += other.bad;
  merge_cells(cells, other.cells);
  for (const auto& [words, more] : other.partly_bad) {
    PartlyBad& alike = part_for(words);
    alike.records += more.records;
    merge_cells(alike.cells, more.cells);
  }
}

void put_rollup_band(TreeFileWriter& file, SensorId sensor, const std::vector<RollupRow>& rows) {
  Bytes& out = file.bytes();
  const Layout* layout = nullptr;
  Instant reached = file.contents.from;
  for (const RollupRow& row : rows) {
    // It wraps round for the second of two layouts in one span.
    put_number(out, ticks(row.from) - ticks(std::exchange(reached, row.to)));
    put_number(out, ticks(row.to) - ticks(row.from));
    const bool has_layout = layout == nullptr || *layout != *row.layout;
    put_number(out, 2 * row.bad + (has_layout ? 1 : 0));
    layout = row.layout.get();
    if (has_layout) put_layout(out, *layout);
    put_cells(out, row.cells, *layout);
    for (const auto& [words, part] : row.partly_bad) {
      codec::Writer(out).put(partly_bad_mark);
      put_number(out, part.records);
      put_cells(out, part.cells, *layout);
    }
  }
  file.contents.bands.push_back(sensor);
  file.end_part();
}

Result<std::vector<RollupRow>> decode_rollup_rows(ByteSpan band, Instant from) {
  std::vector<RollupRow> rows;
  std::shared_ptr<Layout> layout;
  codec::Reader in(band);
  const auto next_instant = [&] {
    return from = Instant(Duration(static_cast<std::int64_t>(ticks(from) + next_varint(in))));
  };
  while (!in.at_end()) {
    RollupRow& row = rows.emplace_back(RollupRow{next_instant(), next_instant()});
    const std::uint64_t bad_and_bit = next_varint(in);
    if (bad_and_bit % 2 == 1) {
      layout = std::make_shared<Layout>();
      if (!get_layout(in, *layout)) return malformed();
    }
    if (!in.ok() || !layout || row.from >= row.to) return malformed();
    row.layout = layout;
    row.bad = bad_and_bit / 2;
    if (!get_cells(in, *layout, row.cells) || !get_partly_bad(in, row)) return malformed();
  }
  return rows;
}

Result<ByteSpan> read_band(TreeFile& file, SensorId band) {
  const std::vector<SensorId>& bands = file.contents().bands;
  const std::size_t place = std::ranges::lower_bound(bands, band) - bands.begin();
  if (place == bands.size() || bands[place] != band) return ByteSpan();
  return TRY(file.read(place, place + 1))[0];
}

Result<std::vector<RollupRow>> read_rollup_rows(TreeFile& file, SensorId sensor) {
  return decode_rollup_rows(TRY(read_band(file, sensor)), file.contents().from);
}

}  // namespace freezeframe::storage
