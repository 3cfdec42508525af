// A table of several quantities or points never becomes one channel.
#include <fmt/format.h>

#include "expectations.h"
#include "formats/csv/csv.h"

namespace freezeframe::formats::long_tables_test {
namespace {

using testing::ElementsAre;

// Each sensor with its channels and their units; or else the error.
Lines sensors_in(std::string_view text, const FileOptions& options = {}) {
  const Result<Contents> contents = read_csv(text, "file", options);
  if (!contents) return {contents.error().message};
  Lines sensors;
  for (const Recording& recording : contents->recordings) {
    sensors.push_back(recording.sensor.name);
    for (const Channel& channel : recording.sensor.channels)
      sensors.back() += fmt::format(" {}[{}]", channel.name, channel.unit);
  }
  return sensors;
}

// No two rows share a time, and the second point begins after all that is sampled.
std::string one_after_another(std::string_view headings, const char* first, const char* second) {
  std::string text = fmt::format("time,{}\n", headings);
  for (int row = 0; row < 1200; ++row)
    text += fmt::format("{},{},{}.5\n", 1'700'000'000 + row, row < 600 ? first : second, row);
  return text;
}

TEST(LongTables, EachChannelOfAPrintedOneIsASensorWithItsUnit) {
  EXPECT_THAT(sensors_in("sensor,stamp,time,flags,channel,value,unit\n"
                         "bus,2027-01-04T14:02:07Z,2027-01-04T14:02:07Z,,v,230,kV\n"
                         "bus,2027-01-04T14:02:07Z,2027-01-04T14:02:07Z,,f,50,Hz\n"
                         "bus,2027-01-04T14:02:08Z,2027-01-04T14:02:08Z,,v,231,kV\n"),
              ElementsAre("bus/v value[kV]", "bus/f value[Hz]"));
}

TEST(LongTables, PointsThatShareNoTimesAreNotMerged) {
  for (const auto& [headings, first, second] : {std::array{"name,value", "kv", "hz"},
                                                {"Messstelle,Wert", "kv", "hz"},
                                                {"point,value", "17", "18"},
                                                {"state_variable,value", "kv", "hz"},
                                                {"UnitId,kw", "1", "2"},
                                                {"thermostat,value", "a", "b"},
                                                {"Object Address,value", "1", "2"},
                                                {"quantity,x", "kv", "hz"},
                                                {"meter_id,value", "1", "2"}}) {
    const std::string text = one_after_another(headings, first, second);
    EXPECT_THAT(sensors_in(text), ElementsAre(says("--sensor-column 2"))) << headings;
    EXPECT_EQ(sensors_in(text, {.sensor_columns = {"2"}}).size(), 2) << headings;
    EXPECT_THAT(sensors_in(text, {.text_columns = {"2"}}), ElementsAre(says("file "))) << headings;
  }
}

TEST(LongTables, NamingTheSensorDoesNotMergeItsSignals) {
  EXPECT_THAT(sensors_in(one_after_another("signal,value", "kv", "hz"), {.sensor = "north"}),
              ElementsAre(says("--sensor-column 2")));
}

TEST(LongTables, AStateBesideAReadingIsAChannel) {
  EXPECT_THAT(sensors_in(one_after_another("breaker,kv", "open", "closed")),
              ElementsAre("file breaker[] kv[]"));
  EXPECT_THAT(sensors_in(one_after_another("grid,kw", "on", "off")),
              ElementsAre("file grid[] kw[]"));
  EXPECT_THAT(sensors_in(one_after_another("quantity,price", "1", "2")),
              ElementsAre("file quantity[] price[]"));
  EXPECT_THAT(sensors_in(one_after_another("quality,value", "good", "suspect")),
              ElementsAre("file quality[] value[]"));
}

}  // namespace
}  // namespace freezeframe::formats::long_tables_test
