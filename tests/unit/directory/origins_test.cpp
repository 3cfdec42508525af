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

TEST_F(Kin, AreOfOnePmuAtOneAddressAndGateway) {
  add("North", "tcp://a:1");
  add("North~2", "tcp://b:1");
  add("North~3", "tcp://a:1", "North", "7", "east");
  add("North~4", "tcp://a:1", "North", "8");
  add("South", "tcp://a:1", "South");
  add("North~5", "tcp://a:1");
  add("North~6", "tcp://a:1", "Nord");
  EXPECT_THAT(kin_of("North"), testing::ElementsAre("North", "North~5", "North~6"));
  EXPECT_EQ(kin_of("North~5"), kin_of("North"));
}

TEST_F(Kin, GoOnAtANewAddressAndPastOneThatIsRetired) {
  add("North", "tcp://a:1");
  add("North~2", "tcp://b:1", "North", "7", "west", {{"follows_sensor", "0"}});
  add("North~3", "tcp://b:1");
  ASSERT_TRUE(change(RetireSensors{"live", {SensorId{1}}, true}));
  EXPECT_THAT(kin_of("North"), testing::ElementsAre("North", "North~3"));
}

TEST_F(Kin, OfAStreamMayHaveAnyRevisionButAreNotSimulated) {
  add("MU01", "sv://eth0/MU01", "MU01", "confRev 1");
  add("MU01~2", "sv://eth0/MU01", "MU01", "confRev 2");
  add("MU01~sim", "sv://eth0/MU01", "MU01~sim", "confRev 1");
  add("meter", "a meter", "MU01");
  add("meter~2", "a meter", "MU01");
  EXPECT_THAT(kin_of("MU01"), testing::ElementsAre("MU01", "MU01~2"));
  EXPECT_THAT(kin_of("MU01~sim"), testing::ElementsAre("MU01~sim"));
  EXPECT_THAT(kin_of("meter"), testing::ElementsAre("meter"));
}

}  // namespace
}  // namespace freezeframe::directory
