// Whatever a device sends, in any order and through any breaks, each data frame is either given
// with a configuration of its size, or counted.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "formats/c37/data.h"
#include "formats/c37/stream.h"

using namespace freezeframe;
using namespace freezeframe::formats::c37;

namespace {

class Counter : public StreamDecoder::Listener {
 public:
  void on_config(const ConfigPtr& config) override { config_ = config; }

  void on_data(const Frame& frame, Instant /*arrival*/) override {
    CHECK(config_ && frame.body.size() == config_->data_size(), "a frame fits its configuration");
    ++given;
  }

  std::uint64_t given = 0;

 private:
  ConfigPtr config_;
};

Bytes draw_config(FuzzedDataProvider& in) {
  StreamConfig config{.kind = in.ConsumeBool() ? FrameKind::config2 : FrameKind::config3,
                      .data_rate = in.PickValueInArray<std::int16_t>({50, 0, -2})};
  for (int count = in.ConsumeIntegralInRange(1, 2); count > 0; --count) {
    config.pmus.push_back({.float_analogs = false,
                           .float_frequency = false,
                           .analogs = {{"v", in.PickValueInArray({1.0, 2.0})}},
                           .change_count = in.ConsumeIntegralInRange<std::uint16_t>(0, 1)});
  }
  Bytes bytes;
  append_config(bytes, config, {});
  return bytes;
}

Bytes draw_data(FuzzedDataProvider& in, std::uint32_t second) {
  Bytes body;
  for (int count = in.ConsumeIntegralInRange(1, 2); count > 0; --count)
    append_big(body, in.ConsumeBool() ? std::uint64_t{stat::config_changing} << 48 : 0);
  Bytes bytes;
  append_frame(bytes, {.version = in.ConsumeIntegralInRange<std::uint8_t>(1, 3),
                       .second = second,
                       .fraction = in.PickValueInArray({0U, 500'000U, 1'000'000U}),
                       .body = body});
  return bytes;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider in(data, size);
  Counter counter;
  StreamDecoder decoder(
      counter, {.held_bytes_max = 1000, .live = in.ConsumeBool(), .checks = in.ConsumeBool()});
  std::uint64_t sent = 0;
  for (std::uint32_t second = 1000; in.remaining_bytes() > 0;) {
    const int step = in.ConsumeIntegralInRange(-2, 9);
    if (step == -2) decoder.await_config3(in.ConsumeBool());
    if (step == -1) decoder.stop_checking();
    if (step == 0) decoder.interrupt();
    if (step == 1) decoder.accept_deferred();
    if (step == 2) decoder.need_config3();
    if (step < 3) continue;
    second += in.PickValueInArray({0, 1, 100, -5});
    const Bytes bytes = step < 5 ? draw_config(in) : draw_data(in, second);
    sent += step < 5 ? 0 : 1;
    std::ignore =
        decoder.take(frame_at(bytes).value_or(Frame()), Instant(std::chrono::seconds(second)));
  }
  decoder.finish();
  if (decoder.deferred() == nullptr) decoder.assume_no_change();
  CHECK(counter.given + decoder.dropped() + decoder.mistimed() + decoder.held() == sent,
        "every frame is counted");
  return 0;
}
