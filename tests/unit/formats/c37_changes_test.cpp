// No frame is read by a configuration that it was not sent under.
#include <gmock/gmock.h>

#include <random>

#include "formats/c37/data.h"
#include "formats/c37/stream.h"

namespace freezeframe::formats::c37 {
namespace {

using namespace std::chrono_literals;

constexpr int volts = 240;  // Of every line, throughout.

// A concentrator of two PMUs, each with one integer analog, that reports once a second.
class Wire : public StreamDecoder::Listener {
 public:
  explicit Wire(bool live = true, std::uint8_t version = 2, bool checks = false)
      : decoder(*this, {.live = live, .checks = checks}), version_(version) {}

  void configure(FrameKind kind = FrameKind::config3) {
    StreamConfig config{.kind = kind, .data_rate = 1};
    for (const int scale : scales) {
      config.pmus.push_back({.float_analogs = false,
                             .float_frequency = false,
                             .analogs = {{"v", static_cast<double>(scale)}}});
    }
    Bytes bytes;
    append_config(bytes, config, {});
    ASSERT_TRUE(decoder.take(frame_at(bytes).value_or(Frame()), now()));
  }

  void report(int frames = 1) {
    for (; frames > 0; --frames) {
      Bytes body;
      for (std::size_t pmu = 0; pmu < 2; ++pmu) {
        for (const int word : {up[pmu] ? int{stat::config_changing} : 0, 0, 0, volts / scales[pmu]})
          append_big<std::uint16_t>(body, word);
      }
      ++second;
      ASSERT_TRUE(decoder.take({.version = version_, .second = second, .body = body}, now()));
      ++sent;
    }
  }

  // Every frame is either read rightly, or counted.
  int finish() {
    decoder.finish();
    decoder.assume_no_change();
    EXPECT_EQ(read + decoder.dropped() + decoder.held(), sent);
    return read;
  }

  void on_config(const ConfigPtr& config) override { config_ = config; }

  void on_data(const Frame& frame, Instant /*arrival*/) override {
    ++read;
    for (std::size_t pmu = 0; pmu < 2; ++pmu) {
      const double scale = config_->pmus[pmu].analogs[0].scale;
      EXPECT_EQ(load_big<std::int16_t>(&frame.body[8 * pmu + 6]) * scale, volts) << frame.second;
    }
  }

  void on_unannounced_change() override { ++doubts; }

  // Takes up what the decoder of another held, as after a restart of a minute.
  void resume(const Wire& former) {
    decoder.resume(former.decoder.last_config(), former.decoder.held_from(0));
    sent = static_cast<int>(former.decoder.held());
    second = former.second + 100;
  }

  StreamDecoder decoder;
  int doubts = 0;
  std::array<int, 2> scales{2, 2};
  std::array<bool, 2> up{};
  std::uint32_t second = 1000;
  int sent = 0;
  int read = 0;

 private:
  Instant now() const { return Instant(std::chrono::seconds(second)); }

  std::uint8_t version_;
  ConfigPtr config_;
};

TEST(Changes, ResumedFramesAreReadOnlyIfTheFormerConfigurationComesAgain) {
  for (const int kind : {0, 1, 2, 3, 4, 5, 6, 7}) {
    const bool changes = (kind & 1) != 0;
    const int before_configuration = (kind & 4) != 0 ? 2 : 0;
    Wire first;
    first.configure();
    first.report(2);
    first.decoder.interrupt();
    first.report(5);
    Wire second;
    second.resume(first);
    if ((kind & 2) != 0) second.decoder.interrupt();
    if (changes) second.scales[1] = 4;
    second.report(before_configuration);
    second.configure();
    second.report(3);
    EXPECT_EQ(second.finish(), (changes ? 0 : 5) + before_configuration + 3) << kind;
  }
}

TEST(Changes, ResumedFramesFromBeforeAnAnnouncedChangeAreLeftOut) {
  Wire first;
  first.configure();
  first.decoder.interrupt();
  first.scales[0] = 4;
  first.up[0] = true;
  first.report(5);
  Wire second;
  second.resume(first);
  second.report(2);
  second.configure();
  second.report(3);
  EXPECT_EQ(second.finish(), 5);
}

TEST(Changes, ACfg2SettlesNothingIfTheLastRunHadScalesOfACfg3) {
  Wire first;
  first.configure();
  Wire second;
  second.resume(first);
  for (int repeat = 0; repeat < 2; ++repeat) {
    second.configure(FrameKind::config2);
    second.report(2);
  }
  EXPECT_EQ(second.read, 0);
  second.configure();
  second.report();
  EXPECT_EQ(second.finish(), 5);
}

TEST(Changes, OnlyAChangeWithNoSignPutsValuesInDoubt) {
  Wire wire;
  wire.configure();
  wire.up[0] = true;
  wire.report(3);
  wire.up[0] = false;
  wire.scales[0] = 4;
  wire.report(2);
  wire.configure();
  wire.report(2);
  wire.second += 100;
  wire.scales[0] = 2;
  wire.configure();
  wire.report(2);
  wire.configure();
  EXPECT_EQ(wire.doubts, 0);
  wire.report(5);
  wire.scales[1] = 4;
  wire.configure();
  wire.report(2);
  EXPECT_EQ(wire.doubts, 1);
}

TEST(Changes, OnePmusAnnouncementDoesNotHideAnothersChange) {
  Wire wire;
  wire.configure();
  wire.up = {true, true};
  wire.report(3);
  wire.up[0] = false;
  wire.scales[0] = 4;
  wire.report(2);
  EXPECT_TRUE(wire.decoder.wants_config());
  wire.configure();
  wire.report();
  EXPECT_EQ(wire.finish(), 6);
}

TEST(Changes, AFirstConfigurationDescribesNothingBeforeTheLastChange) {
  for (const int frames_before_it : {0, 1, 2}) {
    Wire wire;
    wire.report(2);
    wire.up[0] = true;
    wire.report(3);
    wire.up[0] = false;
    wire.scales[0] = 4;
    wire.report(frames_before_it);
    wire.configure();
    wire.report();
    wire.configure();
    EXPECT_EQ(wire.finish(), frames_before_it + 1);
  }
}

TEST(Changes, AConfigurationThatComesEarlyDescribesNothingOfTheAnnouncement) {
  Wire wire;
  wire.configure();
  wire.up[0] = true;
  wire.report(2);
  wire.scales[0] = 4;
  wire.configure();
  wire.scales[0] = 2;
  wire.report(2);
  wire.up[0] = false;
  wire.scales[0] = 4;
  wire.report(2);
  EXPECT_EQ(wire.finish(), 4);
}

TEST(Changes, FramesBeforeABreakAreNotReadByWhatComesAfterIt) {
  for (const bool is_silence : {false, true}) {
    Wire wire;
    wire.report(3);
    is_silence ? void(wire.second += 70) : wire.decoder.interrupt();
    wire.scales[0] = 4;
    wire.configure();
    wire.report(2);
    EXPECT_FALSE(wire.decoder.wants_config());
    EXPECT_EQ(wire.finish(), 2);
  }
}

TEST(Changes, AConfigurationThatNoFrameConfirmsDescribesNothingBeforeIt) {
  Wire wire;
  wire.report(3);
  for (const int scale : {4, 5}) {
    wire.scales[0] = scale;
    wire.configure();
  }
  wire.report(2);
  EXPECT_EQ(wire.finish(), 2);
}

TEST(Changes, ASilenceBeforeTheFirstFrameMayHideAChange) {
  Wire wire;
  wire.configure();
  wire.second += 70;
  wire.scales[0] = 4;
  wire.report(2);
  wire.configure();
  EXPECT_EQ(wire.finish(), 2);
}

TEST(Changes, ADeviceMayChangeBetweenItsConfigurationAndItsFirstFrame) {
  for (const int before : {0, 1, 2}) {
    Wire wire(true, 2, true);
    if (before > 0) {
      wire.report();
      wire.configure();
      wire.report();
      before == 1 ? wire.decoder.interrupt() : void(wire.second += 70);
    }
    wire.configure();
    wire.scales[0] = 4;
    wire.report(2);
    EXPECT_TRUE(wire.decoder.is_checking());
    wire.configure();
    wire.report(2);
    EXPECT_FALSE(wire.decoder.wants_config());
    EXPECT_EQ(wire.finish(), wire.sent);
  }
}

TEST(Changes, ADeviceMayChangeBetweenItsFirstFrameAndTheCheck) {
  Wire wire(true, 2, true);
  wire.configure();
  wire.up[0] = true;
  wire.report();
  wire.up[0] = false;
  wire.scales[0] = 4;
  wire.configure();
  wire.report(2);
  wire.configure();
  EXPECT_EQ(wire.finish(), 2);
}

TEST(Changes, ADeviceThatIgnoresTheCheckIsReadUpToASignOfChange) {
  Wire wire(true, 2, true);
  wire.configure();
  wire.up[0] = true;
  wire.report(3);
  wire.up[0] = false;
  wire.scales[0] = 4;
  wire.report(2);
  wire.decoder.stop_checking();
  EXPECT_EQ(wire.read, 3);
  EXPECT_TRUE(wire.decoder.wants_config());
}

TEST(Changes, ADeviceMayChangeAndChangeBackBetweenTwoConfigurations) {
  Wire wire;
  wire.configure();
  for (const int scale : {4, 2}) {
    wire.up[0] = true;
    wire.report();
    wire.up[0] = false;
    wire.scales[0] = scale;
    wire.report(2);
  }
  wire.configure();
  EXPECT_EQ(wire.finish(), 3);
}

TEST(Changes, ASilenceMayHideAWholeAnnouncement) {
  for (const bool live : {false, true}) {
    Wire wire(live);
    wire.configure();
    wire.report(3);
    wire.second += 70;
    wire.scales[1] = 4;
    wire.report(3);
    wire.configure();
    EXPECT_EQ(wire.finish(), 6);
  }
}

TEST(Changes, ACfg2SettlesNothingForADeviceWhoseScalesAreInACfg3) {
  Wire wire;
  wire.decoder.need_config3();
  for (const int scale : {2, 4}) {
    wire.scales[0] = scale;
    for (int repeat = 0; repeat < 2; ++repeat) {
      wire.configure(FrameKind::config2);
      wire.report(2);
    }
    wire.configure();
    wire.up[0] = true;
    wire.report();
    wire.up[0] = false;
    wire.scales[0] = 4;
    wire.report();
  }
  wire.configure();
  EXPECT_EQ(wire.finish(), wire.sent);
}

TEST(Changes, FramesThatAwaitACfg3OutlastAHangUp) {
  Wire wire(true, 2, true);
  wire.decoder.await_config3(true);
  wire.configure(FrameKind::config2);
  wire.report(2);
  wire.decoder.interrupt();
  wire.configure(FrameKind::config2);
  wire.report(2);
  EXPECT_EQ(wire.read, 0);
  wire.configure();
  wire.report();
  EXPECT_EQ(wire.finish(), wire.sent);
}

// Each PMU changes now and then, by its own standard. Configurations come at random.
int frames_read_of(unsigned seed, int frames) {
  std::mt19937 random(seed);
  const std::uint8_t version = 1 + random() % 2;
  Wire wire(random() % 2 == 0, version);
  const std::array<bool, 2> of_2005{version == 1 && random() % 2 == 0, false};
  std::array<unsigned, 2> ages{static_cast<unsigned>(random() % 100),
                               static_cast<unsigned>(random() % 100)};
  const unsigned configures_every = 2 + random() % 100;
  int changes = 0;
  for (int frame = 0; frame < frames; ++frame) {
    for (std::size_t pmu = 0; pmu < 2; ++pmu) {
      ages[pmu] = ages[pmu] > 62 && random() % 60 == 0 ? 0 : ages[pmu] + 1;
      wire.up[pmu] = ages[pmu] < 60;
      // A device that changes back between two configurations leaves no trace.
      if (ages[pmu] == (of_2005[pmu] ? 0 : 60))
        wire.scales[pmu] =
            std::array{3, 4, 5, 6, 8, 10, 12, 15, 16, 20, 24, 30, 40, 48, 60, 80}[changes++ % 16];
    }
    if (frame > 0 && random() % configures_every == 0) wire.configure();
    wire.report();
  }
  return wire.finish();
}

TEST(Changes, NoOrderOfChangesAndConfigurationsGivesAWrongValue) {
  int read = 0;
  for (unsigned seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    read += frames_read_of(seed, 500);
  }
  EXPECT_GT(read, 2000 * 500 / 2);
}

}  // namespace
}  // namespace freezeframe::formats::c37
