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
    Spread spread = read_values(columns);
    set_row(work_.first, spread.first);
    set_row(work_.step, spread.step);
    set_row(work_.off_line, spread.off_line);
    set_row(work_.least, spread.least);
    set_row(work_.shift, spread.shift);
    if (!is_any_set(spread.off_line)) return;
    if (is_any_set(spread.varying >> 62 & where_negative(-spread.shift))) spread = leveled(spread);
    const bool are_levels = choose_predictors(spread);
    Lanes too_wide{};
    for (std::size_t first = 0; first < work_.count; first += frame_size)
      too_wide |= where_negative(packed_width_max / 2 - lanes_of(work_.widths[first / frame_size]));
    const bool in_pairs = !is_any_set(too_wide);
    std::fill_n(&work_.in_pairs[first_lane_], lanes, in_pairs);
    const auto make = [&](auto residual_of) {
      in_pairs ? make_words<2>(residual_of) : make_words<1>(residual_of);
    };
    if (!are_levels) return make([](const Lanes& residual) { return residual; });
    make([&](const Lanes& value) { return (value - spread.least) >> spread.shift; });
  }

 private:
  using Lanes = LanesOf<std::uint64_t, lanes>;
  using SignedLanes = LanesOf<std::int64_t, lanes>;
  using DoubleLanes = LanesOf<double, lanes>;
  using NarrowLanes = LanesOf<std::uint32_t, lanes>;

  struct Spread {
    Lanes first, step, off_line;  // As in `Work`.
    Lanes least;
    Lanes varying;  // The bits in which any value differs from the first.
    Lanes shift;    // So many low bits do not.
  };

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

  // A frame's width, from the bits that are set in any of its residuals.
  static Lanes frame_widths(const Lanes& all) {
    const Lanes widths = bit_widths(all);
    return either(where_negative(packed_width_max - widths), Lanes{} + 64, widths);
  }

  std::size_t frames() const { return (work_.count + frame_size - 1) / frame_size; }

  Spread read_values(std::span<const Strided> columns) {
    PackerRow* const rows = work_.rows.data();
    const Strided head = columns.front();
    bool side_by_side = true;
    for (std::size_t lane = 0; lane < columns.size(); ++lane) {
      const auto [first, stride, size] = columns[lane];
      side_by_side &= size == 4 && stride == head.stride && first == head.first + 4 * lane;
    }
    if (side_by_side) {
      NarrowLanes used{};
      for (std::size_t lane = 0; lane < lanes; ++lane) used[lane] = lane;
      used = -((used - static_cast<std::uint32_t>(columns.size())) >> 31);
      return survey([&](std::size_t i) {
        NarrowLanes narrow;
        std::memcpy(&narrow, head.first + i * head.stride, sizeof narrow);
        const Lanes values = widened(narrow & used, std::make_index_sequence<lanes>());
        set_row(rows[i], values);
        return values;
      });
    }
    const std::size_t count = work_.count;
    for (std::size_t i = 0; i < count; ++i) set_row(rows[i], Lanes{});
    for (std::size_t lane = 0; lane < columns.size(); ++lane) {
      const Strided column = columns[lane];
      with_width(column.size, [&]<class Bits>(Bits) {
        for (std::size_t i = 0; i < count; ++i)
          rows[i][first_lane_ + lane] = load<Bits>(column.first + i * column.stride);
      });
    }
    return survey([&](std::size_t i) { return lanes_of(rows[i]); });
  }

  // The compiler makes one instruction of this, and four of `__builtin_convertvector`.
  template <std::size_t... lane>
  static Lanes widened(const NarrowLanes& narrow, std::index_sequence<lane...> /*lanes*/) {
    return Lanes{narrow[lane]...};
  }

  // The one pass that all columns need. In place of widths, it notes each frame's greatest value,
  // and the bits that are set in any of its changes.
  template <class Value>
  Spread survey(Value value_at) {
    PackerRow* const of_levels = work_.widths.data();
    PackerRow* const of_changes = of_levels + frames();
    const std::size_t count = work_.count;
    const Lanes first = value_at(0);
    const Lanes step = value_at(count > 1 ? 1 : 0) - first;
    Spread spread{first, step, {}, first, {}, {}};
    Lanes value = first;
    for (std::size_t start = 0; start < count; start += frame_size) {
      Lanes greatest = value;
      Lanes changes{};
      const auto step_past = [&](std::size_t i) {
        greatest = value > greatest ? value : greatest;
        const Lanes next = value_at(i + 1);
        const Lanes least = spread.least;
        spread.least = next < least ? next : least;
        spread.varying |= next ^ first;
        changes |= zigzag(next - value);
        spread.off_line |= (next - value) ^ step;
        value = next;
      };
      if (start + frame_size < count) {
#pragma GCC unroll 2  // Any more, and the compiler keeps values on the stack.
        for (std::size_t i = 0; i < frame_size; ++i) step_past(start + i);
      } else {
        for (std::size_t i = start; i + 1 < count; ++i) step_past(i);
        greatest = value > greatest ? value : greatest;
      }
      set_row(of_levels[start / frame_size], greatest);
      set_row(of_changes[start / frame_size], changes);
    }
    // Doubles that were once floats, and stamps on a grid, all end in the same bits.
    spread.shift = bit_widths((spread.varying & -spread.varying) >> 1);
    return spread;
  }

  // The changes of values that lie so far apart could wrap round, where those of their levels do
  // not. So this puts the levels in their place, and surveys those.
  Spread leveled(const Spread& values) {
    PackerRow* const rows = work_.rows.data();
    for (std::size_t i = 0; i < work_.count; ++i)
      set_row(rows[i], (lanes_of(rows[i]) - values.least) >> values.shift);
    Spread levels = survey([&](std::size_t i) { return lanes_of(rows[i]); });
    levels.varying = values.varying >> values.shift;
    return levels;
  }

  // For `count` residuals. `all_of(frame)` gives the bits that are set in any of a frame's.
  template <class All>
  Lanes bits_needed(std::size_t count, PackerRow* widths, All all_of) {
    Lanes bits{};
    for (std::size_t frame = 0; frame < frames(); ++frame) {
      const std::size_t size = std::min(frame_size, count - std::min(count, frame * frame_size));
      const Lanes width = frame_widths(all_of(frame, size));
      set_row(widths[frame], width);
      bits += width * size;
    }
    return bits;
  }

  // Returns whether every lane is best stored as levels. The rows then stay values, with the least
  // after them. Otherwise they become each lane's residuals, with zeros after them.
  bool choose_predictors(const Spread& spread) {
    PackerRow* const rows = work_.rows.data();
    PackerRow* const widths = work_.widths.data();
    PackerRow* const change_widths = widths + frames();
    PackerRow* const bend_widths = change_widths + frames();
    const std::size_t count = work_.count;
    const Lanes least = spread.least;
    const Lanes shift = spread.shift;
    const auto level_of = [&](const Lanes& value) { return (value - least) >> shift; };
    const auto value = [&](std::size_t i) { return lanes_of(rows[i]); };
    const auto change = [&](std::size_t i) { return value(i + 1) - value(i); };
    const auto bend = [&](std::size_t i) { return change(i + 1) - change(i); };

    const Lanes of_levels = bits_needed(count, widths, [&](std::size_t frame, std::size_t) {
      return level_of(lanes_of(widths[frame]));
    });
    const Lanes of_changes = bits_needed(count - 1, change_widths, [&](std::size_t frame, auto) {
      return lanes_of(change_widths[frame]) >> shift;
    });
    // Differences make noise wider, and second differences wider still.
    const Lanes smooth = ~where_negative(of_levels - of_changes) & where_negative(-of_levels);
    Lanes of_bends = of_changes;
    if (is_any_set(smooth)) {
      const auto all_of = [&](std::size_t frame, std::size_t size) {
        Lanes all{};
#pragma GCC unroll 4
        for (std::size_t i = 0; i < size; ++i) all |= zigzag(bend(frame * frame_size + i));
        return all >> shift;
      };
      of_bends = either(smooth, bits_needed(count - 2, bend_widths, all_of), of_changes);
    }
    const Lanes of_leader = 4 + bit_widths(spread.varying >> shift);
    const Lanes changes_win = where_negative(of_leader + of_changes - of_levels);
    const Lanes bends_win = where_negative(2 * of_leader + of_bends -
                                           either(changes_win, of_leader + of_changes, of_levels));
    const Lanes differs = changes_win | bends_win;
    set_row(work_.leaders, -differs - bends_win);
    set_row(rows[count], least);
    if (!is_any_set(differs)) return true;

    set_row(work_.leading_levels[0], level_of(value(0)));
    set_row(work_.leading_levels[1], level_of(value(1)));
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i) {
      const Lanes predicted = zigzag(either(bends_win, bend(i), change(i)));
      set_row(rows[i], either(differs, predicted, value(i) - least) >> shift);
    }
    set_row(rows[count - 2], value(count - 2) & ~bends_win);
    set_row(rows[count - 1], value(count - 1) & ~differs);
    set_row(rows[count], Lanes{});
    for (std::size_t i = 0; i < frames(); ++i) {
      const Lanes width = either(bends_win, lanes_of(bend_widths[i]), lanes_of(change_widths[i]));
      set_row(widths[i], either(differs, width, lanes_of(widths[i])));
    }
    return false;
  }

  // A word has `joined` residuals, moved to their place in their first byte, above the last bits of
  // those before them. The words of each frame take the place of its first rows.
  template <std::size_t joined, class Residual>
  void make_words(Residual residual_of) {
    PackerRow* frame = work_.rows.data();
    const PackerRow* widths = work_.widths.data();
    const std::size_t count = work_.count;
    for (std::size_t first = 0; first < count; first += frame_size, frame += frame_size) {
      const Lanes width = lanes_of(*widths++);
      const Lanes is_packed = where_negative(width - 64);
      Lanes pending{};
      Lanes filled{};
      const auto make_word = [&](std::size_t i) {
        Lanes word = residual_of(lanes_of(frame[joined * i]));
        if constexpr (joined == 2) word |= residual_of(lanes_of(frame[2 * i + 1])) << width;
        word = pending | word << filled;
        set_row(frame[i], word);
        filled += joined * width;
        pending = word >> (filled & 56);
        if constexpr (joined == 1) pending &= is_packed;
        filled &= 7;
      };
      if (first + frame_size <= count) {
#pragma GCC unroll 16
        for (std::size_t i = 0; i < frame_size / joined; ++i) make_word(i);
      } else {
        for (std::size_t i = 0; first + joined * i < count; ++i) make_word(i);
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

// It may write a word past their end.
template <std::size_t joined>
std::uint8_t* put_frames(std::uint8_t* to, const Work& work, std::size_t lane, std::size_t count) {
  constexpr std::size_t half = frame_size / joined / 2;  // So many words take `width` whole bytes.
  const PackerRow* frame = work.rows.data();
  const PackerRow* widths = work.widths.data();
  for (; count >= frame_size; count -= frame_size, frame += frame_size) {
    const std::size_t width = (*widths++)[lane];
    *to++ = width;
#pragma GCC unroll 2
    for (std::size_t first = 0; first < 2 * half; first += half, to += width) {
#pragma GCC unroll 8
      for (std::size_t i = 0; i < half; ++i)
        store(to + i * joined * width / 8, frame[first + i][lane]);
    }
  }
  if (count == 0) return to;
  const std::size_t width = (*widths)[lane];
  *to++ = width;
  for (std::size_t i = 0; joined * i < count; ++i)
    store(to + i * joined * width / 8, frame[i][lane]);
  return to + frame_bytes(count, width);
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
