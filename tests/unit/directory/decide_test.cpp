#include <gmock/gmock.h>

#include "catalog_rig.h"
#include "directory/labels.h"

namespace freezeframe::directory {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using namespace std::chrono_literals;

struct Decide : testing::Test, CatalogRig {
  Decide() : CatalogRig(2, 0) {}

  std::string refusal_to_register(const SensorSpec& spec) {
    return refusal_of(RegisterSensors{"live", {spec}}).message;
  }

  const Field volts = field_of(ChannelType::float32);
};

TEST_F(Decide, RegisteringAgainChangesNothing) {
  const RegisterSensors request{"live", make_specs("a", 10, 50)};
  ASSERT_TRUE(change(request));
  EXPECT_THAT(*decide(catalog, request), IsEmpty());
  // As a script does, which knows no rate.
  EXPECT_THAT(*decide(catalog, RegisterSensors{"live", make_specs("a", 10, 0)}), IsEmpty());
}

// Whether it is rising decides how both of a pair key its frames.
TEST_F(Decide, DeclaringAPmusRateAgainChangesNothing) {
  const SensorSpec pmu{"bus",
                       {{"v", volts}},
                       {{"idcode", "1"}, {"device", "tcp://10.0.0.5:4712"}, {"gateway", "north"}},
                       {.rate = 50, .rising = true}};
  ASSERT_TRUE(change(RegisterSensors{"live", {pmu}}));
  const SensorSpec again{pmu.name, pmu.channels, {pmu.tags.back()}, {.rate = 50}};
  EXPECT_THAT(*decide(catalog, RegisterSensors{"live", {again}}), IsEmpty());
}

TEST_F(Decide, ANewDatasetHasNoMoreGroupsThanThereAreNodes) {
  const Nodes roster{NodeId{0}, NodeId{1}, NodeId{2}};
  EXPECT_THAT(refusal_of(CreateDataset{"large", true, {}, std::vector(7, roster)}).message,
              HasSubstr("from 1 to 6 groups"));
  EXPECT_TRUE(change(CreateDataset{"large", true, {}, std::vector(6, roster)}));
}

TEST_F(Decide, ChannelsAndUnitsNeverChange) {
  ASSERT_TRUE(change(RegisterSensors{"live", {{"bus", {{"v", volts, "kV"}}}}}));
  EXPECT_THAT(refusal_to_register({"bus", {{"v", field_of(ChannelType::int64)}}}),
              HasSubstr("has the channels (v:float32 kV), not (v:int64)"));
  EXPECT_THAT(refusal_to_register({"bus", {{"v", volts, "V"}}}), HasSubstr("ratios never change"));
}

TEST_F(Decide, ABadSensorRefusesTheWholeRequestAndIsNamed) {
  std::vector<SensorSpec> specs = make_specs("a", 3, 50);
  specs[2].channels.push_back(specs[2].channels[0]);
  EXPECT_EQ(refusal_of(RegisterSensors{"live", specs}).message,
            "sensor 'a-2': two channels are named 'volts'");
  EXPECT_THAT(live().sensors, IsEmpty());
  EXPECT_THAT(refusal_to_register({""}), HasSubstr("name is empty"));
  EXPECT_THAT(refusal_to_register({"caf\xE9 1"}), HasSubstr("not UTF-8"));
  EXPECT_THAT(refusal_to_register({std::string(2000, 'x')}), HasSubstr("the limit is 1024"));
  EXPECT_THAT(refusal_to_register({"a", {{"v", {ChannelType{99}, 4}}}}),
              HasSubstr("no known type"));
  EXPECT_THAT(refusal_to_register({"a", {}, {}, {std::nan("")}}), HasSubstr("its rate is nan"));
}

TEST_F(Decide, ARenamedSensorKeepsItsIdAndFreesItsName) {
  ASSERT_TRUE(change(RegisterSensors{"live", make_specs("a", 2, 50)}));
  EXPECT_THAT(refusal_of(RenameSensor{"live", SensorId{0}, "a-1"}).message, HasSubstr("another"));
  ASSERT_TRUE(change(RenameSensor{"live", SensorId{0}, "old"}));
  const LabelsKnown heard{live().find("old")->home(), live().settings_version};
  ASSERT_TRUE(apply_entry({.edits{PutDataset{live(), heard}}}, catalog));
  ASSERT_TRUE(change(RegisterSensors{"live", make_specs("a", 1, 50)}));
  EXPECT_EQ(live().find("old")->id, SensorId{0});
  EXPECT_EQ(live().find("a-0")->id, SensorId{2});
}

TEST_F(Decide, ARetiredSensorIsListedButTakesNoWriterAndNoLoad) {
  const RegisterSensors request{"live", make_specs("a", 1, 50)};
  ASSERT_TRUE(change(request));
  ASSERT_TRUE(change(RetireSensors{"live", {SensorId{0}}}));
  EXPECT_THAT(refusal_of(request).message, HasSubstr("is retired"));
  EXPECT_THAT(live().select({}), ElementsAre(SensorId{0}));
  EXPECT_EQ(live().loads.at(GroupId{0}), 0U);
  ASSERT_TRUE(change(RetireSensors{"live", {SensorId{0}}, false}));
  EXPECT_TRUE(change(request));
}

TEST_F(Decide, SelectsByAnyGlobAndEveryTag) {
  const Tag relay{"kind", "relay"};
  ASSERT_TRUE(change(RegisterSensors{
      "live",
      {{"north/a/1", {}, {relay}}, {"north/2"}, {"south/3", {}, {relay}}, {"bus[1]"}, {"bus1"}}}));
  EXPECT_THAT(live().select({{"north/*"}}), ElementsAre(SensorId{0}, SensorId{1}));
  EXPECT_THAT(live().select({{"south/?", "north/*"}, {relay}}),
              ElementsAre(SensorId{0}, SensorId{2}));
  EXPECT_THAT(live().select({{"bus[1]"}}), ElementsAre(SensorId{3}));
  EXPECT_THAT(live().select({{}, {{"kind", "pmu"}}}), IsEmpty());
}

TEST_F(Decide, AGatewayRaisesLatenessUnlessAnOperatorChoseIt) {
  ASSERT_TRUE(change(RaiseLateness{"live", 30ms}));
  ASSERT_TRUE(change(RaiseLateness{"live", 40ms}));
  ASSERT_TRUE(change(RaiseLateness{"live", 10ms}));
  EXPECT_EQ(live().lateness, 40ms);
  ASSERT_TRUE(change(SetDataset{"live", {.lateness = 5ms}}));
  const Error error = refusal_of(RaiseLateness{"live", 30ms});
  EXPECT_EQ(error.code, ErrorCode::unsafe);
  EXPECT_THAT(error.message, HasSubstr("dataset set live --lateness 30ms"));
}

TEST_F(Decide, AFinishCanOnlyBeCompleted) {
  EXPECT_EQ(refusal_of(FinishDataset{"live"}).code, ErrorCode::unsafe);
  ASSERT_TRUE(change(CreateDataset{"event", true, {}, {{NodeId{0}, NodeId{1}, NodeId{2}}}}));
  EXPECT_EQ(refusal_of(RegisterSensors{"event", {{"a"}}}).code, ErrorCode::unavailable);
  form();
  ASSERT_TRUE(change(FinishDataset{"event"}));
  EXPECT_THAT(*decide(catalog, FinishDataset{"event"}), IsEmpty());
  EXPECT_EQ(refusal_of(RegisterSensors{"event", {{"a"}}}).code, ErrorCode::unsafe);
}

TEST_F(Decide, ANewGroupConcernsOnlyTheAnchorButAHoldConcernsAll) {
  const Settings anchor = settings_for(live(), GroupId{0});
  const Settings other = settings_for(live(), GroupId{1});
  DatasetHead grown = live();
  grown.groups.push_back(GroupId{2});
  ++grown.settings_version;
  EXPECT_FALSE(settings_agree(anchor, settings_for(grown, GroupId{0})));
  EXPECT_TRUE(settings_agree(other, settings_for(grown, GroupId{1})));
  ASSERT_TRUE(change(AddHold{"live", Instant(1s), Instant(2s), "fault"}));
  EXPECT_FALSE(settings_agree(other, settings_for(live(), GroupId{1})));
}

TEST_F(Decide, ANewTagConcernsOnlyTheSensorsHomeGroupAndANewNameItsWritersToo) {
  const SensorSpec spec{"a", {{"x", field_of(ChannelType::float64)}}};
  ASSERT_TRUE(change(RegisterSensors{"live", {spec}}));
  const GroupId home = live().sensors.front().home();
  const GroupId other{1 - raw(home)};
  const auto groups_told = [&](const Change& made) {
    const DatasetHead before = live();
    EXPECT_TRUE(change(made));
    std::vector<GroupId> told = before.groups;
    std::erase_if(told, [&](GroupId group) {
      return settings_agree(settings_for(before, group), settings_for(live(), group));
    });
    return told;
  };
  EXPECT_EQ(groups_told(RenameSensor{"live", SensorId{0}, "c"}), std::vector{home});
  EXPECT_EQ(groups_told(RenameSensor{"live", SensorId{0}, "a"}), std::vector{home});
  EXPECT_THAT(groups_told(MoveSensors{"live", {{SensorId{0}, other}}}), IsEmpty());
  EXPECT_EQ(groups_told(RegisterSensors{"live", {{"a", spec.channels, {{"bay", "7"}}}}}),
            std::vector{home});
  EXPECT_EQ(groups_told(RenameSensor{"live", SensorId{0}, "b"}), live().groups);
  EXPECT_THAT(groups_told(RegisterSensors{"live", {{"fresh", spec.channels}}}), IsEmpty());
  const Config aware{.settings = settings_for(live(), home)};
  ASSERT_TRUE(
      apply_entry({.edits{fix_labels(live(), home, {.config = aware}, {}).value()}}, catalog));
  EXPECT_EQ(groups_told(RegisterSensors{"live", {spec}}), live().groups);
}

TEST_F(Decide, AnEntryThatNamesWhatIsNotThereIsAnError) {
  EXPECT_FALSE(apply_entry({.edits{AddSensors{"nowhere"}}}, catalog));
  EXPECT_FALSE(apply_entry({.edits{PutSensor{"live", SensorId{7}}}}, catalog));
}

}  // namespace
}  // namespace freezeframe::directory
