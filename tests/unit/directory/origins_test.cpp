// Which sensors are of one device.
#include "directory/origins.h"

#include <gmock/gmock.h>

#include "catalog_rig.h"

namespace freezeframe::directory {
namespace {

struct Kin : testing::Test, CatalogRig {
  Kin() : CatalogRig(1, 0) {}

  void add(const std::string& name, const std::string& origin, const std::string& station = "North",
           const std::string& code = "7", const std::string& gateway = "west",
           std::vector<Tag> tags = {}) {
    SensorSpec spec = make_specs(name, 1, 50).front();
    spec.name = name;
    tags.insert(tags.end(), {{"device", origin}, {"gateway", gateway}});
    spec.tags = std::move(tags);
    spec.installation = {station, code};
    ASSERT_TRUE(change(RegisterSensors{"live", {spec}}));
  }

  std::vector<std::string> kin_of(const std::string& name) const {
    std::vector<std::string> names;
    for (const SensorId id : devices::with_kin(live(), {live().find(name)->id}))
      names.push_back(live().find(id)->name);
    return names;
  }
};

TEST_F(Kin, AreOnlyThoseThatAGatewayHasSaidToFollow) {
  add("North", "tcp://a:1");
  add("North~2", "tcp://a:1");
  add("North~3", "tcp://a:1", "Nord", "7", "west", {{"follows_sensor", "0"}});
  add("North~4", "tcp://a:1", "North", "7", "west", {{"follows_sensor", "0"}});
  EXPECT_THAT(kin_of("North"), testing::ElementsAre("North", "North~3", "North~4"));
  EXPECT_EQ(kin_of("North~4"), kin_of("North"));
  EXPECT_THAT(kin_of("North~2"), testing::ElementsAre("North~2"));
}

TEST_F(Kin, GoOnAtANewAddressAndPastOneThatIsRetired) {
  add("North", "tcp://a:1");
  add("North~2", "tcp://b:1", "North", "7", "west", {{"follows_sensor", "0"}});
  add("North~3", "tcp://b:1", "North", "7", "west", {{"follows_sensor", "1"}});
  ASSERT_TRUE(change(RetireSensors{"live", {SensorId{1}}, true}));
  EXPECT_THAT(kin_of("North"), testing::ElementsAre("North", "North~3"));
}

TEST_F(Kin, AreNoneOnceTheyHaveBeenSentTogether) {
  add("North", "tcp://a:1", "North", "7", "west", {{"beside_sensors", "9,1"}});
  add("North~2", "tcp://a:1", "North", "7", "west", {{"follows_sensor", "0"}});
  add("North~3", "tcp://a:1", "North", "7", "west", {{"follows_sensor", "1"}});
  EXPECT_THAT(kin_of("North"), testing::ElementsAre("North"));
  EXPECT_THAT(kin_of("North~2"), testing::ElementsAre("North~2", "North~3"));
}

TEST_F(Kin, AreNotMadeByATagThatMakesNoSense) {
  add("North", "tcp://a:1");
  add("South", "tcp://a:1", "South", "8", "west", {{"follows_sensor", "0"}});
  add("meter", "a meter", "North", "7", "west", {{"follows_sensor", "0"}});
  for (const std::string id : {"0x", "-0", "0,1", "99", "99999999999"})
    add("North~" + std::to_string(live().sensors.size()), "tcp://a:1", "North", "7", "west",
        {{"follows_sensor", id}});
  EXPECT_THAT(kin_of("North"), testing::ElementsAre("North"));
}

}  // namespace
}  // namespace freezeframe::directory
