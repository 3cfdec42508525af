#include <gtest/gtest.h>

#include <numbers>

#include "client/derive/program.h"

namespace freezeframe::derive {
namespace {

using namespace std::chrono_literals;

TEST(Phasor, KeepsItsSizeWhileTheClocksCorrectionChanges) {
  const Program program{
      {step::Load(), step::Mean{0, std::make_shared<Cycle>(4000, 50), true}}, {}, {1}};
  const Layout layout{field_of(ChannelType::float64)};
  Machine machine(program);
  Bytes values(sizeof(double));
  for (int sample = 0; sample < 400; ++sample) {
    store(values.data(), std::numbers::sqrt2 * std::cos(std::numbers::pi * sample / 40));
    const Duration time = 250us * sample;
    const Duration correction = sample < 200 ? 0ms : 5ms;
    machine.run({{}, {Instant(time + correction)}, SensorTime(time), 0, &layout, values});
    if (sample < 80) continue;
    const Value expected = sample < 200 ? Value(1) : Value(0, -1);
    EXPECT_LT(std::abs(machine.output(0) - expected), 1e-9) << sample;
  }
}

}  // namespace
}  // namespace freezeframe::derive
