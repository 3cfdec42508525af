#include "wire/records_encoding.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <limits>

#include "base/check.h"
#include "base/codec.h"
#include "base/vectorised.h"
#include "wire/narrow_column.h"

namespace freezeframe {
namespace {

using boost::container::small_vector;

// The unsigned integer with the bits of T.
template <class T>
using Bits = std::conditional_t<sizeof(T) == 4, std::uint32_t, std::uint64_t>;

template <class T>
Bits<T> bits_of(T value) {
  if constexpr (codec::is_a<T, std::chrono::time_point>) {
    return value.time_since_epoch().count();
  } else {
    return static_cast<Bits<T>>(value);
  }
}

using Tables = std::span<const Records* const>;

// `entries_of(table)` gives the function from a row of that table to its entry.
template <class EntriesOf>
void put_column(Bytes& out, Tables tables, std::uint8_t width_min, EntriesOf entries_of) {
  put_narrow_column<decltype(entries_of(0)(0))>(out, width_min, [&](auto use) {
    for (std::size_t table = 0; table < tables.size(); ++table)
      use(tables[table]->size(), entries_of(table));
  });
}

template <class T>
void put_column(Bytes& out, Tables tables, std::vector<T> Records::*column,
                std::uint8_t width_min = 0) {
  put_column(out, tables, width_min, [&](std::size_t table) {
    return
        [entries = (tables[table]->*column).data()](std::size_t i) { return bits_of(entries[i]); };
  });
}

// Numbers the layouts in order of first use and leaves out the unused, to be canonical.
void put_layouts(Bytes& out, Tables tables) {
  constexpr std::uint32_t unused = std::numeric_limits<std::uint32_t>::max();
  small_vector<small_vector<std::uint32_t, 4>, 1> numbers;  // By table, and by its own index.
  small_vector<const Layout*, 4> used;
  for (const Records* table : tables) {
    auto& own = numbers.emplace_back(table->layouts.size(), unused);
    for (std::size_t i = 0, seen = 0; i < table->size() && seen < own.size(); ++i) {
      if (own[table->layout[i]] != unused) continue;
      const Layout& layout = table->layouts[table->layout[i]];
      const auto same = std::ranges::find_if(used, [&](auto* other) { return *other == layout; });
      own[table->layout[i]] = static_cast<std::uint32_t>(same - used.begin());
      if (same == used.end()) used.push_back(&layout);
      ++seen;
    }
  }
  codec::Writer writer(out);
  writer.put(static_cast<std::uint32_t>(used.size()));
  for (const Layout* layout : used) put_layout(out, *layout);
  if (used.size() == 1) {  // A column of zeros.
    writer.put(std::uint8_t{0});
    writer.put(std::uint64_t{0});
    return;
  }
  put_column(out, tables, 0, [&](std::size_t table) {
    return [&, table](std::size_t i) { return numbers[table][tables[table]->layout[i]]; };
  });
}

VECTORISED void put_table(Bytes& out, Tables tables) {
  // A byte for each record at least, so that a few bytes cannot claim to be a huge table.
  put_column(out, tables, &Records::sensor, 1);
  put_column(out, tables, &Records::session);
  put_column(out, tables, &Records::seq);
  put_column(out, tables, &Records::stamp);
  put_column(out, tables, &Records::logical);
  put_column(out, tables, 0, [&](std::size_t table) {
    return [time = tables[table]->time.data(), stamp = tables[table]->stamp.data()](std::size_t i) {
      return bits_of(time[i]) - bits_of(stamp[i]);
    };
  });
  put_column(out, tables, &Records::flags);
  put_layouts(out, tables);
  for (const Records* table : tables) {
    out.insert(out.end(), table->values.begin(), table->values.end());
  }
}

void encode_tables(Tables tables, Bytes& out) {
  std::size_t count = 0;
  for (const Records* table : tables) count += table->size();
  CHECK(count <= UINT32_MAX, "a table has no more records than there can be sensors");
  codec::Writer(out).put(static_cast<std::uint32_t>(count));
  if (count > 0) put_table(out, tables);
}

}  // namespace

void put_layout(Bytes& out, const Layout& layout) {
  codec::Writer writer(out);
  writer.put(static_cast<std::uint32_t>(layout.size()));
  for (const Field& field : layout) {
    writer.put(field.type);
    if (is_bytes(field.type)) writer.put(field.size);
  }
}

bool get_layout(codec::Reader& in, Layout& layout) {
  const auto fields = in.next<std::uint32_t>();
  if (fields > fields_max) return false;
  layout.clear();
  layout.reserve(std::min<std::size_t>(fields, in.left()));
  while (layout.size() < fields && in.ok()) {
    const auto type = in.next<ChannelType>();
    if (!is_known(type)) return false;
    layout.push_back(field_of(type, is_bytes(type) ? in.next<std::uint32_t>() : 0));
  }
  return in.ok() && size_of(layout) <= values_size_max;
}

void encode_records(const Records& records, Bytes& out) {
  encode_tables(std::array{&records}, out);
}

Bytes encoded(const Records& records) { return encoded(std::array{&records}); }

Bytes encoded(Tables tables) {
  std::size_t likely_size = 128;
  for (const Records* table : tables) likely_size += table->values.size() + 16 * table->size();
  Bytes bytes;
  bytes.reserve(likely_size);
  encode_tables(tables, bytes);
  return bytes;
}

}  // namespace freezeframe
