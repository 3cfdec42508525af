// Every delay of the device gateway and the publisher.
#pragma once

#include "base/host.h"

namespace freezeframe::devices::timing {

// --- admission.cpp

constexpr Duration catalog_wait = 200ms;
constexpr Duration retry_admission_after = 200ms;

// How long a new sender's frames wait, in case the host that its sensor came from still sends.
constexpr Duration former_sender_wait = 2s;

// --- comparison.cpp
// A gateway that has stored nothing of a sensor for this long, and two periods, does not hear it.
constexpr Duration compared_span = 1s;

// --- device_gateway.cpp

constexpr Duration measuring_time = 1s;
constexpr Duration start_wait_max = 4s;  // For devices that say nothing. They may join later.

// Devices that answer together are admitted together, so their sensors are in the file's order.
constexpr Duration first_frames_wait = 150ms;

// A slow directory delays the next device's admission by no more than this.
constexpr Duration directory_patience = 2s;

// Together these keep what a kill can lose within 200 ms, as the gateway's own spool does.
constexpr Duration store_after = 100ms;
constexpr Duration store_every = 50ms;

// By then that spool has whatever has left its route and has no verdict.
constexpr Duration handed_over_after = 1s;

// The metrics of 1,000 devices take 20 ms to write, which would stall the gateway's thread. So they
// are written ahead, with a hundredth of a core.
constexpr Duration metrics_age_per_device = 2ms;

constexpr Duration listen_every = 2ms;
constexpr Duration log_rejections_every = 10s;

// --- feed.cpp

constexpr Duration poll_period = 1ms;
constexpr Duration tick_period = 20ms;
constexpr Duration plan_period = 500ms;

// After a pause every socket is full, and a gateway that read them in one turn would seem silent.
constexpr Duration reading_time_max = 1ms;

// --- link.cpp

constexpr Duration ask_again_after = 500ms;
constexpr Duration config_period = 1min;  // Of a device that sends unasked.
constexpr Duration silence_max = 3s;
constexpr Duration redial_after_min = 20ms;
constexpr Duration redial_after_max = 1s;
constexpr Duration config3_follows_within = 40ms;
constexpr Duration count_drops_every = 1s;

// --- publish/client_session.cpp

// The longest that a stop goes unnoticed while it waits for the client.
constexpr Duration attention_period = 50ms;

// --- publish/publisher.cpp

constexpr Duration accept_wait = 20ms;

// Long enough for a replica to say that an instant has expired.
constexpr Duration trial_wait = 1s;

// --- recent_delay.h
// At the least. It is as long as `status` shows a rejection.
constexpr Duration delays_kept_for = 1min;

// --- route.cpp

// The gateway judges a record by the clock that it read before the turn. If the process is paused
// within the turn, what arrives meanwhile would seem to come from the future.
constexpr Duration turn_length_max = 2ms;

// --- read_plan.cpp

// Frames in a socket are lost with the process, so this counts towards what a kill can lose.
constexpr Duration gathering_max = 40ms;

// Even the slowest devices gather for this long at a million frames a second, and less in
// proportion. Reading each as it came would take several cores, and delay pictures more.
constexpr Duration allowance_max = 4ms;

}  // namespace freezeframe::devices::timing
