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

// All ones where the top bit is set. The compiler would make a comparison one lane at a time.
template <class Lanes>
Lanes where_negative(const Lanes& values) {
  using Word = std::remove_cvref_t<decltype(values[0])>;
  using Signed = LanesOf<std::make_signed_t<Word>, sizeof(Lanes) / sizeof(Word)>;
  return Lanes(Signed(values) >> (8 * sizeof(Word) - 1));
}

template <class Lanes>
Lanes read_lanes(const void* from) {
  Lanes lanes;
  std::memcpy(&lanes, from, sizeof lanes);
  return lanes;
}

// The compiler makes one instruction of this, and four of `__builtin_convertvector`.
template <class Lanes, std::size_t... lane>
auto widened(const Lanes& narrow, std::index_sequence<lane...> /*lanes*/) {
  return LanesOf<std::uint64_t, sizeof...(lane)>{narrow[lane]...};
}

// Rows of numbers that lie side by side.
struct Rows {
  const std::uint8_t* first = nullptr;
  std::size_t stride = 0;

  const std::uint8_t* operator[](std::size_t row) const { return first + row * stride; }
};

// A word has `joined` residuals, moved to their place in their first byte, above the last bits of
// those before them. The words of each frame take the place of its first rows.
template <class Word, std::size_t lanes, std::size_t joined, bool are_values>
void make_words(Work& work, std::size_t first_lane, Rows rows) {
  using Lanes = LanesOf<std::uint64_t, lanes>;
  using Narrow = LanesOf<Word, lanes>;
  const auto narrow = [&](const PackerRow& row) {
    return __builtin_convertvector(read_lanes<Lanes>(&row[first_lane]), Narrow);
  };
  const Narrow least = narrow(work.least);
  const Narrow shift = narrow(work.shift);
  const auto residual = [&](std::size_t row) {
    auto each = read_lanes<Narrow>(rows[row]);
    if constexpr (are_values) each = (each - least) >> shift;
    return widened(each, std::make_index_sequence<lanes>());
  };
  PackerRow* frame = work.words.data();
  const PackerRow* widths = work.widths.data();
  const std::size_t count = work.count;
  for (std::size_t first = 0; first < count; first += frame_size, frame += frame_size) {
    const auto width = read_lanes<Lanes>(&(*widths++)[first_lane]);
    const Lanes is_packed = where_negative(width - 64);
    Lanes pending{};
    Lanes filled{};
    const auto make_word = [&](std::size_t i, bool is_whole) {
      // Eight residuals end with a byte.
      if (joined * i % 8 == 0) pending = filled = Lanes{};
      Lanes word = residual(first + joined * i);
      if (joined == 2 && is_whole) word |= residual(first + 2 * i + 1) << width;
      word = pending | word << filled;
      std::memcpy(&frame[i][first_lane], &word, sizeof word);
      filled += joined * width;
      pending = word >> (filled & 56);
      if constexpr (joined == 1 && sizeof(Word) == 8) pending &= is_packed;
      filled &= 7;
    };
    if (first + frame_size <= count) {
#pragma GCC unroll 16
      for (std::size_t i = 0; i < frame_size / joined; ++i) make_word(i, true);
    } else {
      for (std::size_t i = 0; first + joined * i < count; ++i)
        make_word(i, first + joined * i + 1 < count);
    }
  }
}

// Packs as many neighbouring columns as there are lanes, in a vector of so many 64-bit lanes.
template <class Word, std::size_t wide_lanes>
class LanePacker {
 public:
  static constexpr std::size_t lanes =
      std::min(wide_lanes * 8 / sizeof(Word), ColumnPacker::columns_max);

  LanePacker(Work& work, std::size_t first_lane, std::span<const Strided> columns)
      : work_(work),
        choice_(std::get<ColumnPacker::Choice<Word>>(work.choices)),
        first_lane_(first_lane),
        columns_(columns.size()),
        rows_(side_by_side(columns)) {
    for (std::size_t lane = 0; lane < lanes; ++lane) used_[lane] = lane;
    used_ = where_negative(used_ - static_cast<Word>(columns_));
  }

  void pack() {
    Spread spread = survey();
    set_result(work_.first, spread.first);
    for (std::size_t lane = 0; lane < columns_; ++lane)
      work_.step[first_lane_ + lane] = static_cast<std::make_signed_t<Word>>(spread.step[lane]);
    set_result(work_.off_line, spread.off_line);
    set_result(work_.least, spread.least);
    set_result(work_.shift, spread.shift);
    if (!is_any_set(spread.off_line)) return;
    bool are_values = true;
    if constexpr (sizeof(Word) == 8) {
      are_values = !is_any_set(spread.varying >> 62 & where_negative(-spread.shift));
      if (!are_values) spread = leveled(spread);
    }
    are_values &= choose_predictors(spread);
    Lanes too_wide{};
    for (std::size_t frame = 0; frame < frames(); ++frame) {
      const Lanes width = lanes_of(choice_.widths[frame]) & used_;
      set_result(work_.widths[frame], width);
      too_wide |= where_negative(packed_width_max / 2 - width);
    }
    const bool in_pairs = !is_any_set(too_wide);
    std::fill_n(&work_.in_pairs[first_lane_], lanes, in_pairs);
    for (std::size_t lane = 0; lane < columns_; lane += wide_lanes) {
      const auto make = [&]<std::size_t joined> {
        const Rows rows{rows_.first + lane * sizeof(Word), rows_.stride};
        are_values ? make_words<Word, wide_lanes, joined, true>(work_, first_lane_ + lane, rows)
                   : make_words<Word, wide_lanes, joined, false>(work_, first_lane_ + lane, rows);
      };
      in_pairs ? make.template operator()<2>() : make.template operator()<1>();
    }
  }

 private:
  using Lanes = LanesOf<Word, lanes>;
  using SignedLanes = LanesOf<std::make_signed_t<Word>, lanes>;
  using OwnRow = ColumnPacker::RowOf<Word>;

  struct Spread {
    Lanes first, step, off_line;  // As in `Work`.
    Lanes least;
    Lanes varying;  // Its top bit is the highest in which any two values differ.
    Lanes shift;    // So many low bits do not.
  };

  Lanes lanes_of(const OwnRow& row) const { return read_lanes<Lanes>(&row[first_lane_]); }
  void set_row(OwnRow& row, const Lanes& values) const {
    std::memcpy(&row[first_lane_], &values, sizeof values);
  }
  void set_result(PackerRow& row, const Lanes& values) const {
    std::array<Word, lanes> each;  // NOLINT(*-member-init)
    std::memcpy(each.data(), &values, sizeof values);
    for (std::size_t lane = 0; lane < lanes; lane += wide_lanes) {
      const auto wide = widened(read_lanes<LanesOf<Word, wide_lanes>>(&each[lane]),
                                std::make_index_sequence<wide_lanes>());
      std::memcpy(&row[first_lane_ + lane], &wide, sizeof wide);
    }
  }
  Rows own_rows() const {
    return {reinterpret_cast<const std::uint8_t*>(&choice_.rows[0][first_lane_]), sizeof(OwnRow)};
  }

  static Lanes either(const Lanes& where, const Lanes& there, const Lanes& elsewhere) {
    return (there & where) | (elsewhere & ~where);
  }
  // The lanes past the last column may hold anything.
  bool is_any_set(const Lanes& values) const {
    const Lanes own = values & used_;
    Word any = 0;
    for (std::size_t lane = 0; lane < lanes; ++lane) any |= own[lane];
    return any != 0;
  }

  static Lanes zigzag(const Lanes& values) { return (values + values) ^ where_negative(values); }

  // It is the exponent of a real number. With the second bit cleared, that cannot be rounded up.
  static Lanes bit_widths(const Lanes& values) {
    const Lanes bits = values & ~(values >> 1);
    if constexpr (sizeof(Word) == 8) {
      using Doubles = LanesOf<double, lanes>;
      const auto high = Doubles(bits >> 32 | std::bit_cast<std::uint64_t>(0x1p84));
      const auto low = Doubles((bits & UINT32_MAX) | std::bit_cast<std::uint64_t>(0x1p52));
      const Lanes widths = (Lanes(high - (0x1p84 + 0x1p52) + low) >> 52) - 1022;
      return widths & ~where_negative(widths);
    } else {
      const auto real = __builtin_convertvector(SignedLanes(bits), LanesOf<float, lanes>);
      const Lanes widths = (Lanes(real) >> 23) - 126;
      return either(where_negative(bits), Lanes{} + 32, widths & ~where_negative(widths));
    }
  }

  // A frame's width, from the bits that are set in any of its residuals.
  static Lanes frame_widths(const Lanes& all) {
    const Lanes widths = bit_widths(all);
    if constexpr (sizeof(Word) < 8) return widths;
    return either(where_negative(packed_width_max - widths), Lanes{} + 64, widths);
  }

  std::size_t frames() const { return (work_.count + frame_size - 1) / frame_size; }

  // Records of four-byte channels are read where they lie. Any others are copied.
  Rows side_by_side(std::span<const Strided> columns) {
    const Strided head = columns.front();
    bool are_so = sizeof(Word) == 4;
    for (std::size_t lane = 0; lane < columns.size(); ++lane) {
      const auto [first, stride, size] = columns[lane];
      are_so &= size == 4 && stride == head.stride && first == head.first + 4 * lane;
    }
    if (are_so) return {head.first, head.stride};
    OwnRow* const rows = choice_.rows.data();
    const std::size_t count = work_.count;
    for (std::size_t lane = 0; lane < columns.size(); ++lane) {
      const Strided column = columns[lane];
      Word* const to = &rows[0][first_lane_ + lane];
      with_width(column.size, [&]<class Bits>(Bits) {
#pragma GCC unroll 4
        for (std::size_t i = 0; i < count; ++i) {
          store<Word>(reinterpret_cast<std::uint8_t*>(to) + i * sizeof(OwnRow),
                      load<Bits>(column.first + i * column.stride));
        }
      });
    }
    return own_rows();
  }

  // The one pass that all columns need. In place of widths, it notes each frame's greatest value,
  // and a number as wide as any of its changes.
  Spread survey() {
    OwnRow* const of_levels = choice_.widths.data();
    OwnRow* const of_changes = of_levels + frames();
    const std::size_t count = work_.count;
    const Rows rows = rows_;
    const auto first = read_lanes<Lanes>(rows[0]);
    const Lanes step = read_lanes<Lanes>(rows[count > 1 ? 1 : 0]) - first;
    Lanes value = first;
    Lanes least = first;
    Lanes greatest_of_all = first;
    Lanes changed{};
    Lanes off_line{};
    for (std::size_t start = 0; start < count; start += frame_size) {
      Lanes greatest = value;
      auto fall =
          SignedLanes(start + 1 < count ? read_lanes<Lanes>(rows[start + 1]) - value : step);
      SignedLanes rise = fall;
      const auto step_past = [&](std::size_t i) {
        const auto next = read_lanes<Lanes>(rows[i + 1]);
        const auto change = SignedLanes(next - value);
        greatest = greater(greatest, value);
        least = lesser(least, next);
        fall = lesser(fall, change);
        rise = greater(rise, change);
        changed |= Lanes(change);
        value = next;
      };
      if (start + frame_size < count) {
#pragma GCC unroll 2  // Any more, and the compiler keeps values on the stack.
        for (std::size_t i = 0; i < frame_size; ++i) step_past(start + i);
      } else {
        for (std::size_t i = start; i + 1 < count; ++i) step_past(i);
        greatest = greater(greatest, value);
      }
      greatest_of_all = greater(greatest_of_all, greatest);
      off_line |= (Lanes(fall) ^ step) | (Lanes(rise) ^ step);
      set_row(of_levels[start / frame_size], greatest);
      set_row(of_changes[start / frame_size],
              start + 1 < count ? zigzag(Lanes(fall)) | zigzag(Lanes(rise)) : Lanes{});
    }
    // Doubles that were once floats, and stamps on a grid, all end in the same bits.
    const Lanes shift = bit_widths((changed & -changed) >> 1);
    return {first, step, off_line, least, least ^ greatest_of_all, shift};
  }

  template <class Some>
  static Some lesser(Some one, Some other) {
    return one < other ? one : other;
  }
  template <class Some>
  static Some greater(Some one, Some other) {
    return one > other ? one : other;
  }

  // The changes of values that lie so far apart could wrap round, where those of their levels do
  // not. So this puts the levels in their place, and surveys those.
  Spread leveled(const Spread& values) {
    OwnRow* const rows = choice_.rows.data();
    for (std::size_t i = 0; i < work_.count; ++i)
      set_row(rows[i], (lanes_of(rows[i]) - values.least) >> values.shift);
    Spread levels = survey();
    levels.varying = values.varying >> values.shift;
    return levels;
  }

  // For `count` residuals. `all_of(frame)` gives a number as wide as any of a frame's.
  template <class All>
  Lanes bits_needed(std::size_t count, OwnRow* widths, All all_of) {
    Lanes bits{};
    for (std::size_t frame = 0; frame < frames(); ++frame) {
      const std::size_t size = std::min(frame_size, count - std::min(count, frame * frame_size));
      const Lanes width = frame_widths(all_of(frame, size));
      set_row(widths[frame], width);
      bits += width * static_cast<Word>(size);
    }
    return bits;
  }

  // Returns whether every lane is best stored as levels. The rows then stay as they are. Otherwise
  // they become each lane's residuals, with zeros after them.
  bool choose_predictors(const Spread& spread) {
    OwnRow* const residuals = choice_.rows.data();
    OwnRow* const widths = choice_.widths.data();
    OwnRow* const change_widths = widths + frames();
    OwnRow* const bend_widths = change_widths + frames();
    const std::size_t count = work_.count;
    const Rows rows = rows_;
    const Lanes least = spread.least;
    const Lanes shift = spread.shift;
    const auto level_of = [&](const Lanes& value) { return (value - least) >> shift; };
    const auto value = [&](std::size_t i) { return read_lanes<Lanes>(rows[i]); };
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
    set_result(work_.leaders, -differs - bends_win);
    if (!is_any_set(differs)) return true;

    set_result(work_.leading_levels[0], level_of(value(0)));
    set_result(work_.leading_levels[1], level_of(value(1)));
    const auto put = [&](std::size_t i, const Lanes& predicted) {
      set_row(residuals[i], either(differs, zigzag(predicted), value(i) - least) >> shift);
    };
#pragma GCC unroll 4
    for (std::size_t i = 0; i + 2 < count; ++i) put(i, either(bends_win, bend(i), change(i)));
    put(count - 2, change(count - 2) & ~bends_win);
    put(count - 1, Lanes{});
    rows_ = own_rows();
    for (std::size_t i = 0; i < frames(); ++i) {
      const Lanes width = either(bends_win, lanes_of(bend_widths[i]), lanes_of(change_widths[i]));
      set_row(widths[i], either(differs, width, lanes_of(widths[i])));
    }
    return false;
  }

  Work& work_;
  ColumnPacker::Choice<Word>& choice_;
  const std::size_t first_lane_;
  const std::size_t columns_;
  Rows rows_;
  Lanes used_{};
};

template <class Word>
void pack_words(std::span<const Strided> columns, std::size_t lanes, Work& work) {
  with_lanes(std::clamp<std::size_t>(std::bit_ceil(columns.size()), 2, lanes),
             [&]<std::size_t wide_lanes> {
               using Packer = LanePacker<Word, wide_lanes>;
               for (std::size_t first = 0; first < columns.size(); first += Packer::lanes) {
                 const std::size_t count = std::min(Packer::lanes, columns.size() - first);
                 Packer(work, first, columns.subspan(first, count)).pack();
               }
             });
}

VECTORISED void pack_narrow(std::span<const Strided> columns, std::size_t lanes, Work& work) {
  pack_words<std::uint32_t>(columns, lanes, work);
}

VECTORISED void pack_wide(std::span<const Strided> columns, std::size_t lanes, Work& work) {
  pack_words<std::uint64_t>(columns, lanes, work);
}

// It may write a word past their end.
template <std::size_t joined>
std::uint8_t* put_frames(std::uint8_t* to, const Work& work, std::size_t lane, std::size_t count) {
  constexpr std::size_t half = frame_size / joined / 2;  // So many words take `width` whole bytes.
  const PackerRow* frame = work.words.data();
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
  const std::size_t frames = count / frame_size + 1;
  const auto make_room = [&](auto& choice) {
    if (choice.rows.size() < count) {
      choice.rows.resize(frames * frame_size);
      choice.widths.resize(3 * frames);
    }
    if (work_.words.size() < count) {
      work_.words.resize(frames * frame_size);
      work_.widths.resize(frames);
    }
  };
  work_.count = count;
  if (std::ranges::count(columns, sizeof(std::uint64_t), &Strided::size) > 0) {
    make_room(std::get<Choice<std::uint64_t>>(work_.choices));
    return pack_wide(columns, lanes_, work_);
  }
  make_room(std::get<Choice<std::uint32_t>>(work_.choices));
  pack_narrow(columns, lanes_, work_);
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
