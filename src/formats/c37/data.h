// From a data frame to records: one for each PMU in it.
//
// A phasor becomes NAME.mag and NAME.angle, or NAME.re and NAME.im, as the device sends it. Then
// come `frequency` and `rocof`, the analogs, and each digital word, whole and by its named bits.
// A float stays the float32 that was sent; a value that has to be scaled is a float64.
#pragma once

#include "formats/c37/config.h"
#include "freezeframe/catalog.h"

namespace freezeframe::formats::c37 {

// Bits of a PMU's STAT word.
namespace stat {
constexpr std::uint16_t data_error = 0xC000;
constexpr std::uint16_t unverified = 0x4000;  // An error, with no word on the values.
constexpr std::uint16_t absent = 0x8000;      // A concentrator has put in filler.
constexpr std::uint16_t sync_lost = 1U << 13;
constexpr std::uint16_t sorted_by_arrival = 1U << 12;
constexpr std::uint16_t trigger = 1U << 11;
constexpr std::uint16_t config_changing = 1U << 10;
constexpr unsigned time_error_shift = 6;
constexpr std::uint16_t time_error = 7U << time_error_shift;
}  // namespace stat

// The tag that says which frame gave a sensor's scales, where the other would give other values.
constexpr std::string_view scales_tag = "scales";
constexpr std::string_view scales_of_config3 = "CFG-3";

// The tag of a sensor whose integer phasors a CFG-3 scaled, when no CFG-2 showed whether it agrees.
constexpr std::string_view factors_tag = "cfg3_factors";

// The tag that counts the other PMUs of its frame that look just like it.
constexpr std::string_view twins_tag = "twins";

// Of its integer phasors, as `factors_tag` lists them.
std::string factors_of(const Pmu& pmu);

// Adds to the `sensor_of` a CFG-3 whichever tag of its scales depends on its CFG-2, which may be
// null.
void tag_config3(SensorSpec& sensor, const Pmu& third, const Pmu* second);

// Of a PMU in a CFG-3: whether a CFG-2 might not give its values.
bool has_scales_of_config3(const Pmu& pmu);

// Whether a PMU's CFG-3 and its CFG-2 give the same values, as nearly as the latter can state them.
bool give_same_values(const Pmu& third, const Pmu& second);

// Named by its station, or by its id if that is blank.
SensorSpec sensor_of(const Pmu& pmu, const StreamConfig& config);

// Reads the PMU's `data_size` bytes, writes the values of its channels, and gives its STAT.
std::uint16_t decode(const Pmu& pmu, const std::uint8_t* from, std::uint8_t* to);

struct FrameTime {
  SensorTime time;
  std::uint32_t flags = 0;
};

// An inserted leap second repeats a second's times, with `flag::leap_second`.
FrameTime time_of(const Frame& frame, std::uint32_t time_base);

// The flags of a PMU's record, from those of its frame's time and from its STAT, which is kept
// whole in their upper half.
std::uint32_t flags_of(std::uint16_t word, std::uint32_t time_flags = 0);

}  // namespace freezeframe::formats::c37
