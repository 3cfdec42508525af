#include <gmock/gmock.h>

#include "directory/doubt_intervals.h"
#include "directory/registration.h"

namespace freezeframe::directory::former_gateway_test {
namespace {

std::vector<Tag> tags_at(const std::string& device, const std::string& gateway) {
  return {{"idcode", "1"}, {"device", "tcp://" + device}, {"gateway", gateway}};
}

TEST(AFormerGateway, AddsItsDoubtsAndDoesNotTakeTheSensorBack) {
  Sensor sensor;
  sensor.name = "North";
  sensor.schema = std::make_shared<const Schema>();
  sensor.tags = tags_at("new:4712", "b");
  SensorSpec stale{.name = "North", .tags = tags_at("old:4712", "a")};
  EXPECT_EQ(facts_after_registering(sensor, stale).value().tags, sensor.tags);

  const Tag doubt{std::string(doubt_tag),
                  "2027-01-04T14:02:07.000000000Z/2027-01-04T14:02:08.000000000Z"};
  std::vector<Tag> marked = sensor.tags;
  marked.push_back(doubt);
  stale.tags.push_back(doubt);
  EXPECT_EQ(facts_after_registering(sensor, stale).value().tags, marked);

  // It may take it back when it hears the PMU, and then says what that is.
  stale.timing.rate = 50;
  EXPECT_EQ(facts_after_registering(sensor, stale).value().tags, stale.tags);
}

}  // namespace
}  // namespace freezeframe::directory::former_gateway_test
