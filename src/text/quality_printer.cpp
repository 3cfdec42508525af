#include "text/quality_printer.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "text/time_text.h"

namespace freezeframe {
namespace {

constexpr std::array<std::string_view, 12> headings{
    "sensors", "from",    "to",  "good_percent", "expected",    "received",
    "late",    "missing", "bad", "unlocked",     "longest_gap", "flat"};

constexpr std::size_t flat_in_a_table_max = 3;

std::vector<std::string> headings_for(const std::string& by) {
  std::vector<std::string> all{subject_heading(by)};
  all.insert(all.end(), headings.begin() + (by.empty() ? 1 : 0), headings.end());
  return all;
}

}  // namespace

std::string subject_heading(const std::string& by) {
  if (by.empty()) return "sensor";
  const auto is_plain = [](unsigned char letter) {
    return (letter < 128 && std::isalnum(letter) != 0) || letter == '_' || letter == '-';
  };
  return std::ranges::all_of(by, is_plain) && std::ranges::count(headings, by) == 0 ? by : "tag";
}

std::string flat_text(const QualityRow& row) { return fmt::to_string(fmt::join(row.flat, "; ")); }

QualityPrinter::QualityPrinter(Notation notation, const std::string& by)
    : rows(notation, headings_for(by)), is_by_tag_(!by.empty()) {}

std::string QualityPrinter::flat_cell(const QualityRow& row) const {
  if (rows.notation() == Notation::json) {
    std::vector<std::string> names;
    names.reserve(row.flat.size());
    for (const std::string& name : row.flat) names.push_back(rows.text(name));
    return fmt::format("[{}]", fmt::join(names, ","));
  }
  if (rows.notation() == Notation::csv || row.flat.size() <= flat_in_a_table_max)
    return rows.text(flat_text(row));
  return rows.text(fmt::format("{}; +{}",
                               fmt::join(std::span(row.flat).first(flat_in_a_table_max), "; "),
                               row.flat.size() - flat_in_a_table_max));
}

void QualityPrinter::add(const QualityRow& row) {
  const bool is_table = rows.notation() == Notation::table;
  const std::string unknown = is_table ? "-" : rows.notation() == Notation::json ? "null" : "";
  std::vector<std::string> cells{rows.text(row.name)};
  if (is_by_tag_) cells.push_back(std::to_string(row.sensors));
  cells.push_back(rows.instant(row.from));
  cells.push_back(rows.instant(row.to));
  // Rounded down, so that only a perfect row shows 100.
  cells.push_back(is_table
                      ? fmt::format("{:.3f}", std::floor(row.good_percent * 1000 + 1e-9) / 1000)
                      : fmt::to_string(row.good_percent));
  for (const std::optional<std::uint64_t> count :
       {row.expected, {row.received}, row.late, row.missing, {row.bad}, row.unlocked})
    cells.push_back(count ? std::to_string(*count) : unknown);
  cells.push_back(!row.longest_gap ? unknown
                  : is_table
                      ? describe_duration(*row.longest_gap)
                      : fmt::to_string(std::chrono::duration<double>(*row.longest_gap).count()));
  cells.push_back(flat_cell(row));
  rows.add(std::move(cells));
}

}  // namespace freezeframe
