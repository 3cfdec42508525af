#include "history/blocks/column_packer.h"

#include <algorithm>

#include "base/lanes.h"
#include "base/vectorised.h"
#include "history/blocks/column_format.h"

namespace freezeframe::storage {
namespace {

using namespace packing;
using PackerRow = ColumnPacker::Row;
using Work = ColumnPacker::Work;

std::uint64_t zigzag(std::uint64_t value) { return value << 1 ^ -(value >> 63); }

// Packs so many neighbouring columns.
template <std::size_t lanes>
class LanePacker {
 public:
  LanePacker(Work& work, std::size_t first_lane) : work_(work), first_lane_(first_lane) {}

  void pack(std::span<const Strided> columns) {
    read_values(columns, std::span(work_.rows).first(work_.count));
    const Lanes varying = survey();
    if (!is_any_set(lanes_of(work_.off_line))) return;
    predict(varying);
    Lanes too_wide{};
    for (std::size_t first = 0; first < work_.count; first += frame_size)
      too_wide |= where_negative(packed_width_max / 2 - lanes_of(work_.widths[first / frame_size]));
    const bool in_pairs = !is_any_set(too_wide);
    std::fill_n(&work_.in_pairs[first_lane_], lanes, in_pairs);
    in_pairs ? make_words<2>() : make_words<1>();
  }

 private:
  using Lanes = LanesOf<std::uint64_t, lanes>;
  using SignedLanes = LanesOf<std::int64_t, lanes>;
  using DoubleLanes = LanesOf<double, lanes>;
  using NarrowLanes = LanesOf<std::uint32_t, lanes>;

  Lanes lanes_of(const PackerRow& row) const {
    Lanes values;
    std::memcpy(&values, &row[first_lane_], sizeof values);
    return values;
  }
  void set_row(PackerRow& row, const Lanes& values) const {
    std::memcpy(&row[first_lane_], &values, sizeof values);
  }

  // All ones where the top bit is set. The compiler would make a comparison one lane at a time.
  static Lanes where_negative(const Lanes& values) { return Lanes(SignedLanes(values) >> 63); }
  static Lanes either(const Lanes& where, const Lanes& there, const Lanes& elsewhere) {
    return (there & where) | (elsewhere & ~where);
  }
  static bool is_any_set(const Lanes& values) {
    std::uint64_t any = 0;
    for (std::size_t lane = 0; lane < lanes; ++lane) any |= values[lane];
    return any != 0;
  }

  static Lanes zigzag(const Lanes& values) { return (values + values) ^ where_negative(values); }

  // It is the exponent of a double, made from two halves. With the second bit cleared, that cannot
  // be rounded up.
  static Lanes bit_widths(const Lanes& values) {
    const Lanes bits = values & ~(values >> 1);
    const auto high = DoubleLanes(bits >> 32 | std::bit_cast<std::uint64_t>(0x1p84));
    const auto low = DoubleLanes((bits & UINT32_MAX) | std::bit_cast<std::uint64_t>(0x1p52));
    const Lanes widths = (Lanes(high - (0x1p84 + 0x1p52) + low) >> 52) - 1022;
    return widths & ~where_negative(widths);
  }

  void read_values(std::span<const Strided> columns, std::span<PackerRow> rows) {
    const Strided head = columns.front();
    bool side_by_side = true;
    for (std::size_t lane = 0; lane < columns.size(); ++lane) {
      const auto [first, stride, size] = columns[lane];
      side_by_side &= size == 4 && stride == head.stride && first == head.first + 4 * lane;
    }
    if (side_by_side) {
      Lanes used{};
      for (std::size_t lane = 0; lane < lanes; ++lane) used[lane] = lane;
      used = where_negative(used - columns.size());
      const std::size_t count = rows.size();
#pragma GCC unroll 4
      for (std::size_t i = 0; i < count; ++i) {
        NarrowLanes narrow;
        std::memcpy(&narrow, head.first + i * head.stride, sizeof narrow);
        set_row(rows[i], used & __builtin_convertvector(narrow, Lanes));
      }
      return;
    }
    for (PackerRow& row : rows) set_row(row, Lanes{});
    for (std::size_t lane = 0; lane < columns.size(); ++lane) {
      const Strided column = columns[lane];
      with_width(column.size, [&]<class Bits>(Bits) {
        for (std::size_t i = 0; i < rows.size(); ++i)
          rows[i][first_lane_ + lane] = load<Bits>(column.first + i * column.stride);
      });
    }
  }

  // Returns the bits in which any value differs from the first.
  Lanes survey() {
    const PackerRow* const rows = work_.rows.data();
    const std::size_t count = work_.count;
    const Lanes first = lanes_of(rows[0]);
    const Lanes step = lanes_of(rows[count > 1 ? 1 : 0]) - first;
    Lanes on_line = first;
    Lanes least = first;
    Lanes varying{};
    Lanes off_line{};
#pragma GCC unroll 4
    for (std::size_t i = 1; i < count; ++i) {
      const Lanes value = lanes_of(rows[i]);
      least = value < least ? value : least;
      varying |= value ^ first;
      off_line |= value ^ (on_line += step);
    }
    set_row(work_.first, first);
    set_row(work_.step, step);
    set_row(work_.off_line, off_line);
    set_row(work_.least, least);
    return varying;
  }

  // For `count` residuals. It also notes the width of each frame.
  template <class Residual>
  Lanes bits_needed(std::size_t count, PackerRow* widths, Residual residual) {
    Lanes bits{};
    for (std::size_t first = 0; first < count; first += frame_size) {
      const std::size_t size = std::min(frame_size, count - first);
      Lanes all{};
      if (size == frame_size) {
#pragma GCC unroll 16
        for (std::size_t i = 0; i < frame_size; ++i) all |= residual(first + i);
      } else {
        for (std::size_t i = 0; i < size; ++i) all |= residual(first + i);
      }
      Lanes width = bit_widths(all);
      width = either(where_negative(packed_width_max - width), Lanes{} + 64, width);
      set_row(*widths++, width);
      bits += width * size;
    }
    return bits;
  }

  // Turns the values into the residuals of each lane's best predictor, with zeros after them.
  void predict(const Lanes& varying) {
    PackerRow* const rows = work_.rows.data();
    PackerRow* const widths = work_.widths.data();
    const std::size_t count = work_.count;
    const std::size_t frames = (count + frame_size - 1) / frame_size;
    const auto level = [&](std::size_t i) { return lanes_of(rows[i]); };
    const auto change = [&](std::size_t i) { return level(i + 1) - level(i); };
    const auto bend = [&](std::size_t i) { return change(i + 1) - change(i); };

    // Doubles that were once floats, and stamps on a grid, all end in the same bits.
    const Lanes shift = bit_widths((varying & -varying) >> 1);
    const Lanes least = lanes_of(work_.least);
    const Lanes of_levels = bits_needed(count, widths, [&](std::size_t i) {
      set_row(rows[i], (lanes_of(rows[i]) - least) >> shift);
      return level(i);
    });
    const Lanes of_changes =
        bits_needed(count - 1, widths + frames, [&](std::size_t i) { return zigzag(change(i)); });
    // Differences make noise wider, and second differences wider still.
    const Lanes smooth = ~where_negative(of_levels - of_changes) & where_negative(-of_levels);
    Lanes of_bends = of_changes;
    if (is_any_set(smooth)) {
      const auto residual = [&](std::size_t i) { return zigzag(bend(i)); };
      of_bends = either(smooth, bits_needed(count - 2, widths + 2 * frames, residual), of_changes);
    }
    const Lanes of_leader = 4 + bit_widths(varying >> shift);
    const Lanes changes_win = where_negative(of_leader + of_changes - of_levels);
    const Lanes bends_win = where_negative(2 * of_leader + of_bends -
                                           either(changes_win, of_leader + of_changes, of_levels));
    const Lanes differs = changes_win | bends_win;
    set_row(work_.shift, shift);
    set_row(work_.leaders, -differs - bends_win);
    set_row(work_.leading_levels[0], level(0));
    set_row(work_.leading_levels[1], level(1));
#pragma GCC unroll 16
    for (std::size_t i = 0; i < frame_size; ++i) set_row(rows[count + i], Lanes{});
    if (!is_any_set(differs)) return;

#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i)
      set_row(rows[i], either(differs, zigzag(either(bends_win, bend(i), change(i))), level(i)));
    set_row(rows[count - 2], level(count - 2) & ~bends_win);
    set_row(rows[count - 1], level(count - 1) & ~differs);
    for (std::size_t i = 0; i < frames; ++i) {
      const Lanes width =
          either(bends_win, lanes_of(widths[2 * frames + i]), lanes_of(widths[frames + i]));
      set_row(widths[i], either(differs, width, lanes_of(widths[i])));
    }
  }

  // A word has `joined` residuals, moved to their place in their first byte, above the last bits of
  // those before them. The words of each frame take the place of its first rows.
  template <std::size_t joined>
  void make_words() {
    PackerRow* frame = work_.rows.data();
    for (std::size_t first = 0; first < work_.count; first += frame_size, frame += frame_size) {
      const Lanes width = lanes_of(work_.widths[first / frame_size]);
      const Lanes is_packed = where_negative(width - 64);
      Lanes pending{};
      Lanes filled{};
#pragma GCC unroll 16
      for (std::size_t i = 0; i < frame_size / joined; ++i) {
        Lanes word = lanes_of(frame[joined * i]);
        if constexpr (joined == 2) word |= lanes_of(frame[2 * i + 1]) << width;
        word = pending | word << filled;
        set_row(frame[i], word);
        filled += joined * width;
        pending = word >> (filled & 56) & is_packed;
        filled &= 7;
      }
    }
  }

  Work& work_;
  const std::size_t first_lane_;
};

VECTORISED void pack_lanes(std::span<const Strided> columns, std::size_t lanes, Work& work) {
  with_lanes(lanes, [&]<std::size_t count> {
    for (std::size_t first = 0; first < columns.size(); first += count)
      LanePacker<count>(work, first)
          .pack(columns.subspan(first, std::min(count, columns.size() - first)));
  });
}

// It may write a whole frame and a word past their end.
template <std::size_t joined>
std::uint8_t* put_frames(std::uint8_t* to, const Work& work, std::size_t lane, std::size_t count) {
  const PackerRow* frame = work.rows.data();
  const PackerRow* widths = work.widths.data();
  for (std::size_t first = 0; first < count; first += frame_size, frame += frame_size) {
    const std::size_t width = (*widths++)[lane];
    *to++ = width;
#pragma GCC unroll 16
    for (std::size_t i = 0; i < frame_size / joined; ++i)
      store(to + i * joined * width / 8, frame[i][lane]);
    to += frame_bytes(std::min(frame_size, count - first), width);
  }
  return to;
}

std::uint8_t* put_head(std::uint8_t* to, Predictor predictor, unsigned shift,
                       std::uint64_t origin) {
  *to = shift << predictor_bits | raw(predictor);
  return put_varint(to + 1, zigzag(origin));
}

}  // namespace

std::uint8_t* put_line(std::uint8_t* to, std::uint64_t first, std::uint64_t step) {
  return put_varint(put_head(to, Predictor::line, 0, first), zigzag(step));
}

ColumnPacker::ColumnPacker() : ColumnPacker(native_lanes()) {}

void ColumnPacker::pack(std::span<const Strided> columns, std::size_t count) {
  if (work_.rows.size() < count + frame_size) {
    work_.rows.resize(count + frame_size);
    work_.widths.resize(3 * (count / frame_size + 1));
  }
  work_.count = count;
  pack_lanes(columns, lanes_, work_);
}

std::uint8_t* ColumnPacker::put(std::uint8_t* to, std::size_t column) const {
  if (work_.off_line[column] == 0) return put_line(to, work_.first[column], work_.step[column]);
  const std::size_t leading = work_.leaders[column];
  const auto predictor = static_cast<Predictor>(raw(Predictor::least) + leading);
  to = put_head(to, predictor, work_.shift[column], work_.least[column]);
  for (std::size_t i = 0; i < leading; ++i) to = put_varint(to, work_.leading_levels[i][column]);
  const std::size_t count = work_.count - leading;
  return work_.in_pairs[column] ? put_frames<2>(to, work_, column, count)
                                : put_frames<1>(to, work_, column, count);
}

}  // namespace freezeframe::storage
