#include "formats/csv/fractions.h"

#include <algorithm>
#include <array>

#include "base/fail.h"
#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

constexpr std::array<std::uint32_t, 10> powers_of_ten{
    1, 10, 100, 1'000, 10'000, 100'000, 1'000'000, 10'000'000, 100'000'000, 1'000'000'000};

// Fewer rows may have been typed by hand, in any spelling.
constexpr std::size_t rows_that_show_a_spelling = 10;

// How one reading of the fractions orders neighbouring rows of the same second.
struct Steps {
  std::size_t rises = 0;
  std::size_t falls = 0;
  std::size_t ties = 0;

  void add(std::strong_ordering order) { ++(order > 0 ? rises : order < 0 ? falls : ties); }

  // Those that go against a file which is oldest first, newest first, or (with zero) either.
  std::size_t against(std::int64_t direction) const {
    return ties + (direction > 0 ? falls : direction < 0 ? rises : std::min(rises, falls));
  }
};

struct Signs {
  Steps as_decimals;
  Steps as_counts;
  std::int64_t direction = 0;  // The steps to a later second, less those to an earlier one.
  std::size_t rows = 0;
  std::uint8_t digits_min = UINT8_MAX;  // These two leave out fractions that are zero.
  std::uint8_t digits_max = 0;
  bool has_trailing_zero = false;

  void add(Fraction fraction) {
    ++rows;
    if (fraction.count == 0) return;
    digits_min = std::min(digits_min, fraction.digits);
    digits_max = std::max(digits_max, fraction.digits);
    has_trailing_zero |= fraction.count % 10 == 0;
  }

  void add_step(Fraction from, SensorTime from_time, Fraction to, SensorTime to_time) {
    const Duration seconds =
        (to_time - to.in_decimals(to.digits)) - (from_time - from.in_decimals(from.digits));
    if (seconds != Duration()) {
      direction += seconds > Duration() ? 1 : -1;
    } else if (to.count != from.count) {
      as_decimals.add(to_time <=> from_time);
      as_counts.add(to.count <=> from.count);
    }
  }
};

}  // namespace

std::string_view fraction_in(std::string_view cell) {
  std::size_t at = 0;
  if (const std::size_t colon = cell.find(':'); colon != cell.npos) {
    at = cell.find(':', colon + 1);
    if (at++ == cell.npos) return {};
  }
  const bool is_number = at == 0;
  while (at < cell.size() && is_digit(cell[at])) ++at;
  if (at == cell.size() || (cell[at] != '.' && cell[at] != ',')) return {};
  const std::size_t first = ++at;
  while (at < cell.size() && is_digit(cell[at])) ++at;
  if (at - first >= powers_of_ten.size() || (is_number && at != cell.size())) return {};
  return cell.substr(first, at - first);
}

Fraction::Fraction(std::string_view spelled) : digits(static_cast<std::uint8_t>(spelled.size())) {
  for (const char digit : spelled) count = count * 10 + static_cast<std::uint32_t>(digit - '0');
}

Duration Fraction::in_decimals(unsigned decimals) const {
  return Duration(std::int64_t{count} * powers_of_ten.at(9 - decimals));
}

bool Fraction::has_leading_zero() const { return count > 0 && count < powers_of_ten[digits - 1]; }

Result<> check_fractions(std::span<const Fraction> fractions, std::span<const SensorTime> times,
                         RowsOfSensors sensors, std::vector<Guess>& guesses) {
  Signs signs;
  bool any_has_zeros = false;
  for (const std::span<const std::uint32_t> rows : sensors) {
    if (std::ranges::any_of(rows, [&](auto row) { return fractions[row].has_leading_zero(); })) {
      any_has_zeros = true;
      continue;
    }
    for (std::size_t i = 0; i < rows.size(); ++i) {
      signs.add(fractions[rows[i]]);
      if (i > 0)
        signs.add_step(fractions[rows[i - 1]], times[rows[i - 1]], fractions[rows[i]],
                       times[rows[i]]);
    }
  }
  if (signs.digits_min >= signs.digits_max) return {};
  const std::string remedy = fmt::format(
      "give --fraction-digits 3 if they count milliseconds{}, or 0 if they are decimals",
      signs.digits_max == 3 ? "" : ", 2 for hundredths, 6 for microseconds, 9 for nanoseconds");
  // Rows in no order are about as disordered by either reading.
  if (signs.as_decimals.against(signs.direction) > 2 * signs.as_counts.against(signs.direction)) {
    return fail(ErrorCode::invalid,
                "its rows are in order only if their fractions of a second lack leading zeros, as "
                "when 20 ms is printed as .20: {}",
                remedy);
  }
  // A program prints decimals either at one width, or with no zero at the end.
  if (signs.has_trailing_zero && !any_has_zeros && signs.rows >= rows_that_show_a_spelling) {
    const std::string doubt = fmt::format(
        "its fractions of a second differ in width, and some end in a zero but none starts with "
        "one, so they may lack their leading zeros: {}",
        remedy);
    guesses.push_back({"its times are read as they stand, though " + doubt, doubt});
  }
  return {};
}

}  // namespace freezeframe::formats
