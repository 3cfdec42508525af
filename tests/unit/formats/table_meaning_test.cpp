// What a table's headings and the order of its rows must settle: angles, whose STAT a column is
// under, and fractions of a second.
#include <fmt/format.h>

#include <cmath>
#include <numbers>
#include <random>

#include "expectations.h"
#include "formats/angle_channels.h"
#include "formats/csv/csv.h"

namespace freezeframe::formats::table_meaning_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Result<Contents> parsed(std::string_view text, const FileOptions& options = {}) {
  Result<Contents> contents = read_csv(text, "file", options);
  if (contents) settle_angles(contents->recordings, options.angles, contents->notes);
  return contents;
}

Lines notes_on(std::string_view heading, const std::vector<double>& values,
               std::vector<AngleSetting> angles = {}) {
  std::string text = fmt::format("time,{}\n", heading);
  for (std::size_t row = 0; row < values.size(); ++row)
    text += fmt::format("{},{}\n", 1'700'000'000 + row, values[row]);
  return parsed(text, {.angles = std::move(angles)}).value().notes;
}

TEST(Angles, AColumnThatWrapsIsNamedAtAnySpeedAndInEitherRange) {
  for (const double turn : {360.0, 2 * std::numbers::pi}) {
    for (const double step : {0.003, -0.03, 0.11, -0.27, 0.41}) {
      for (const double centre : {0.0, 0.5}) {
        std::vector<double> values;
        values.reserve(400);
        for (int row = 0; row < 400; ++row)
          values.push_back(turn * (centre + std::remainder(0.123 + row * step, 1)));
        values[7] = -9999;
        EXPECT_THAT(notes_on("delta", values), ElementsAre(says("wrap", "'delta'", "--angle")))
            << turn << " " << step << " " << centre;
      }
    }
  }
}

TEST(Angles, OtherColumnsAreNotNamed) {
  EXPECT_THAT(notes_on("volts", {230.1, 229.8, 0, 0, 230.2}), IsEmpty());
  EXPECT_THAT(notes_on("tap", {0, 6, 0, 3}), IsEmpty());
  EXPECT_THAT(notes_on("P [MW]", {179, -179}), IsEmpty());
  EXPECT_THAT(notes_on("load", {900, 179, -179, 2000, 1500, 700}), IsEmpty());
}

TEST(Angles, RowsAreFollowedInOrderOfTime) {
  EXPECT_THAT(parsed("t,x\n1700000000,179\n1700000002,-90\n1700000001,-179\n")->notes,
              ElementsAre(says("wrap")));
}

TEST(Angles, EachGuessIsNamedUntilAFlagSettlesIt) {
  EXPECT_THAT(notes_on("Oil (°)", {1, 2}), ElementsAre(says("taken for angles", "'Oil (°)'")));
  EXPECT_THAT(notes_on("Angle", {1, 2}), ElementsAre(says("headed as angles", "'Angle'")));
  for (const char* heading : {"Oil (°)", "Angle", "x"})
    EXPECT_THAT(notes_on(heading, {179, -179}, {{heading, AngleUnit::none}}), IsEmpty());
  EXPECT_THAT(notes_on("x", {1, 2}, {{"y", AngleUnit::degrees}}), ElementsAre(says("not applied")));
}

// Each sensor, its channels, and the number of its bad rows.
Lines sensors_in(const Result<Contents>& contents) {
  if (!contents) return {contents.error().message};
  Lines lines;
  for (const Recording& each : contents->recordings) {
    lines.push_back(fmt::format("{}: {}; {}", each.sensor.name, fmt::join(names_in(each), ","),
                                std::ranges::count(each.flags, flag::bad_data)));
  }
  return lines;
}

// The first column is a STAT that is bad in one row.
Result<Contents> table_of(std::string_view headings, std::optional<StatCovers> covers = {}) {
  std::string rest;
  for (auto commas = std::ranges::count(headings, ','); commas > 0; --commas) rest += ",0";
  return parsed(fmt::format("time,{0}\n1700000000,0{1}\n1700000001,32768{1}\n", headings, rest),
                {.stat_covers = covers});
}

TEST(PmuColumns, AStatMarksOnlyTheColumnsWithItsPmusName) {
  for (const auto& [east, west, stat, value] : std::initializer_list<std::array<const char*, 4>>{
           {"East", "West", "{}:STAT", "{}:VA:Mag"},
           {"PMU1", "PMU10", "{}_STAT", "{} MW"},
           {"North", "North East", "{}:Stat", "{}:F"},
           {"Bus 1", "Bus 1-2", "{} STAT", "{} freq"},
           {"Москва", "Тверь", "{}:STAT", "{}:F"},
           {"East", "West", "STAT ({})", "Freq ({})"},
           {"pmu1", "pmu2", "stat_{}", "va_{} [kV]"}}) {
    const auto of = [](const char* form, const char* pmu) {
      return fmt::format(fmt::runtime(form), pmu);
    };
    EXPECT_THAT(
        sensors_in(table_of(fmt::format("{},{},{},{}", of(stat, east), of(value, west),
                                        of(stat, west), of(value, east)))),
        ElementsAre(fmt::format("file/{}: {},{}; 1", east, of(stat, east), of(value, east)),
                    fmt::format("file/{}: {},{}; 0", west, of(value, west), of(stat, west))));
  }
}

TEST(PmuColumns, EachPartKeepsItsValues) {
  EXPECT_THAT(rows_in(parsed("t,A:STAT,B:on,A:f,B:STAT,note\n1700000000,1,true,50.5,2,ok\n")),
              ElementsAre(testing::EndsWith(" 1 50.5"), testing::EndsWith(" true 2"),
                          testing::EndsWith(" ok")));
}

TEST(PmuColumns, ColumnsOfNoPmuAreNamedAndNotMarked) {
  const auto contents = table_of("East:STAT,East:F,West:F");
  EXPECT_THAT(sensors_in(contents),
              ElementsAre("file/East: East:STAT,East:F; 1", "file: West:F; 0"));
  EXPECT_THAT(contents->notes, testing::Contains(says("no STAT covers", "'West:F'")));
}

TEST(PmuColumns, ATableOfOnePmuStaysWhole) {
  EXPECT_THAT(sensors_in(table_of("East:STAT,East:F")), ElementsAre("file: East:STAT,East:F; 1"));
  EXPECT_THAT(sensors_in(table_of("East:STAT,F")), ElementsAre("file: East:STAT,F; 1"));
}

TEST(PmuColumns, HeadingsThatDoNotShowWhoseAColumnIsAreRefused) {
  for (const char* headings :
       {"STAT,F,STAT,F", "STAT,F,STAT.1,F.1", "A:STAT,B:STAT,F1,F2", "East:STAT,East:F,MW"}) {
    EXPECT_THAT(error_of(table_of(headings)), says("--stat-covers")) << headings;
    EXPECT_THAT(sensors_in(table_of(headings, StatCovers::row)),
                ElementsAre(says("file: ", "; 1")));
  }
  EXPECT_THAT(sensors_in(table_of("East:STAT,East:F,MW", StatCovers::pmu)),
              ElementsAre(says("file/East", "; 1"), "file: MW; 0"));
}

// The form has the seconds, and then their fraction.
std::string timed(const char* form, const std::vector<std::pair<int, std::string>>& times) {
  std::string text = "time;v\n";
  for (const auto& [second, fraction] : times)
    text += fmt::format(fmt::runtime(form), second, fraction) + ";1\n";
  return text;
}

constexpr std::array forms{"2023-11-14T22:13:{}.{}Z", "14.11.2023 22:13:{},{}", "16999999{}.{}"};

TEST(Fractions, ThoseWithoutLeadingZerosAreRefusedUntilAFlagReadsThem) {
  for (const char* form : forms) {
    for (const int rate : {20, 25, 30, 50, 60, 120, 1000}) {
      for (const unsigned digits : {3U, 6U, 9U}) {
        const auto whole = static_cast<std::int64_t>(std::pow(10, digits));
        std::vector<std::pair<int, std::string>> bare;
        std::vector<std::pair<int, std::string>> padded;
        for (int row = 0; row < 2 * rate; ++row) {
          const std::int64_t count = row % rate * whole / rate;
          bare.emplace_back(20 + row / rate, std::to_string(count));
          padded.emplace_back(20 + row / rate, fmt::format("{:0{}}", count, digits));
        }
        const FileOptions plain{.decimal_mark =
                                    std::string_view(form).ends_with(",{}") ? ',' : '.'};
        FileOptions told = plain;
        told.fraction_digits = digits;
        const Lines right = rows_in(parsed(timed(form, padded), plain));
        ASSERT_EQ(right.size(), padded.size()) << right[0];
        EXPECT_THAT(error_of(parsed(timed(form, bare), plain)),
                    says("leading zeros", "--fraction-digits"));
        EXPECT_EQ(rows_in(parsed(timed(form, bare), told)), right);
        EXPECT_EQ(rows_in(parsed(timed(form, padded), told)), right);
        std::ranges::reverse(bare);
        EXPECT_THAT(error_of(parsed(timed(form, bare), plain)), says("leading zeros"));
      }
    }
  }
}

TEST(Fractions, DecimalsWithoutTrailingZerosAreSoundInAnyOrder) {
  std::mt19937 random(1);
  for (const int rate : {2, 4, 5, 8, 10, 16, 20, 50, 1000}) {
    std::vector<std::pair<int, std::string>> times;
    for (int row = 0; row < 30 * rate; ++row) {
      const std::string spelled = fmt::format("{}", 1.0 * (row % rate) / rate);
      times.emplace_back(20 + row / rate, spelled == "0" ? "0" : spelled.substr(2));
    }
    for (int order = 0; order < 3; ++order) {
      const auto contents = parsed(timed(forms[0], times));
      ASSERT_TRUE(contents) << rate << ": " << contents.error().message;
      EXPECT_THAT(said_of(*contents), IsEmpty());
      order == 0 ? void(std::ranges::reverse(times)) : void(std::ranges::shuffle(times, random));
    }
  }
}

TEST(Fractions, ASpellingThatNoOrderBearsOutIsAGuess) {
  std::vector<std::pair<int, std::string>> times;
  times.reserve(20);
  for (int row = 0; row < 20; ++row) times.emplace_back(20 + row, std::to_string(7 + 11 * row));
  EXPECT_THAT(said_of(parsed(timed(forms[0], times)).value()), ElementsAre(says("leading zeros")));
  EXPECT_THAT(said_of(parsed(timed(forms[0], times), {.fraction_digits = 0}).value()), IsEmpty());
}

TEST(Fractions, AFlagThatACellContradictsIsRefused) {
  for (const char* fraction : {"02", "1234"}) {
    EXPECT_THAT(error_of(parsed(timed(forms[0], {{20, fraction}}), {.fraction_digits = 3})),
                says("line 2", "--fraction-digits"));
  }
}

}  // namespace
}  // namespace freezeframe::formats::table_meaning_test
