// Every delay of the device gateway and the publisher.
#pragma once

#include "directory/timing.h"
#include "gateway/spool/spool.h"

namespace freezeframe::devices::timing {

// --- absence.cpp

// By default a device is away after the longer of these.
constexpr Duration give_up_after = 1s;
constexpr int give_up_after_periods = 3;
constexpr Duration give_up_after_min = 20ms;

// A device that is told to start may wait for the next whole second.
constexpr Duration start_delay_max = 1s;

// A longer step between two reads is a pause of the gateway, in which the device may have sent.
constexpr Duration silence_step_max = 50ms;

// --- admission.cpp

constexpr Duration retry_admission_after = directory::timing::brief_wait;

constexpr Duration tell_of_doubts_every = 1s;

// A relay's first record waits this long for the time of its state to reach the disk.
constexpr Duration hearsay_stored_within = 40ms;

// How long a new sender's frames wait, in case the host that its sensor came from still sends.
constexpr Duration former_sender_wait = 2s;

// A standby that is comparing values must take over before the writer's grace has run out.
constexpr Duration watch_partner_every = 20ms;
constexpr Duration partner_silence_max = 200ms;

// --- bus/

constexpr Duration look_after_taps_every = 250ms;

// A GOOSE publisher repeats its state at least this often.
constexpr Duration goose_period_max = 1min;

// An observation has the time of its frame's arrival, as the gateway's clock then showed it.
constexpr Duration own_observation_within = 20ms;

// From the kernel's stamp on a frame until the frame is in a ring.
constexpr Duration handover_max = 100ms;

// A merging unit that follows a local clock is taken at its word if it is this near the gateway's.
constexpr Duration local_clock_error_max = 50ms;

// Without a clock, its second may begin at any moment. It is put up to 0.6 s from the true one.
constexpr Duration free_sample_error_max = 700ms;

// --- comparison.cpp
// A gateway that has stored nothing of a sensor for this long, and two periods, does not hear it.
constexpr Duration compared_span = 1s;

// --- device.cpp

// The least that a sensor's tag allows for values that no configuration has followed.
constexpr std::chrono::seconds unchecked_min = 1min;

// A new configuration is judged with its first frame, whose STAT may show where the change was. If
// none has come in this long, beyond two periods, it is judged without.
constexpr Duration first_frame_awaited = 1s;

// --- device_gateway.cpp

constexpr Duration measuring_time = 1s;

// A device that sends nothing for this long, beyond its period, is dialled again.
constexpr Duration silence_max = 3s;

// For devices that say nothing. They may join later.
constexpr Duration start_wait_max = silence_max + measuring_time;

// Devices that answer together are admitted together, so their sensors are in the file's order.
constexpr Duration first_frames_wait = 150ms;

// A slow directory delays the next device's admission by no more than this.
constexpr Duration directory_patience = 2s;
static_assert(directory_patience > 2 * directory::timing::sweep_after, "a new writer is found");

// A stop waits this long to learn whether a relay's first state is news. Else the next run asks.
constexpr Duration hearsay_checked_within = 1s;

constexpr Duration look_for_dataset_every = 250ms;
constexpr Duration look_for_credential_every = 1s;

// Frames that wait go to disk when the gateway's own spool would have taken them.
constexpr Duration store_after = gateway::Spool::patience;
constexpr Duration store_every = gateway::Spool::review_every;

// By then that spool has whatever has left its route and has no verdict.
constexpr Duration handed_over_after = 5 * gateway::Spool::loss_max;

// The metrics of 1,000 devices take 20 ms to write, which would stall the gateway's thread. So they
// are written ahead, with a hundredth of a core.
constexpr Duration metrics_age_per_device = 2ms;

constexpr Duration listen_every = 2ms;
constexpr Duration log_rejections_every = 10s;

// --- feed.cpp

constexpr Duration poll_period = 1ms;
constexpr Duration tick_period = 20ms;
constexpr Duration plan_period = 500ms;

// One of two redundant networks may be this much slower than the other.
constexpr Duration networks_apart_max = 20ms;

// Many times what the fullest rings take to read.
constexpr Duration catching_up_max = 10s;

// A device that is let go has this long to give its configuration once more. A CFG-3 may be slow.
constexpr Duration last_config_wait = 2s;

// Frames go on coming after that answer. If the wait for other devices was longer than this, the
// device is asked again.
constexpr Duration last_config_age_max = 100ms;

// After a pause every socket is full, and a gateway that read them in one turn would seem silent.
constexpr Duration reading_time_max = poll_period;

// A gateway that reads nothing for this long was held up. Its frames' delays then say little.
constexpr Duration held_up_from = 250ms;

// --- former_runs.cpp

// A stop during an outage takes a second or two.
constexpr Duration stop_awaited = 5s;

// --- held_files.cpp

// The next run can then tell to within this long which frames no configuration had followed.
constexpr Duration store_unconfirmed_every = 1min;

// --- link.cpp

constexpr Duration ask_again_after = 500ms;
static_assert(silence_max > 2 * ask_again_after, "a device is asked again before it is given up");
constexpr Duration config_period = 1min;  // Of a device that sends unasked.
constexpr Duration redial_after_min = 20ms;
constexpr Duration redial_after_max = 1s;

// To hang up loses the frames that are on their way, so a connection is kept through a silence as
// long as its device's lateness, up to this.
constexpr Duration stall_awaited_max = 1min;

// Beyond a round trip, frames that await the answer to a request hold the seal for this long. That
// is enough for a device that misses one request, or that ignores the check of its first frame.
constexpr Duration answer_awaited = 2 * ask_again_after + 200ms;

// How long a CFG-2 waits for a CFG-3: at the least; if one has been asked for, but the CFG-2 has a
// scale for every channel; if it has not; and if the device is known to have scales that only a
// CFG-3 gives.
constexpr Duration config3_follows_within = 40ms;
constexpr Duration unlikely_config3_wait = 150ms;
constexpr Duration possible_config3_wait = 2s;
constexpr Duration needed_config3_wait = config_period + 5s;

// A large CFG-3 may be slow to make, and TCP loses no request.
constexpr Duration ask_config3_again_after = 2 * ask_again_after;

// A device that breaks off this soon after a request may have done so because of it. Each time, the
// wait for the next request grows, up to the second.
constexpr Duration request_disturbs_within = 2 * ask_again_after;
constexpr Duration recheck_period_max = 1h;

// A request that has had no answer for this long when the next is sent is taken for lost.
constexpr Duration request_lost_after = 8s;

constexpr Duration count_drops_every = 1s;

// --- loss_log.cpp

constexpr Duration log_losses_every = 5s;

// --- past_successions.cpp

// The wait between looks grows, while a sensor's records cannot be read yet.
constexpr Duration look_for_successors_min = 500ms;
constexpr Duration look_for_successors_max = 1min;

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

// A device that takes this long delays every reader of its class by far more than PMUs usually do.
constexpr Duration slow_device_from = 200ms;

// A lateness comes down once it has not been needed for this long, in which a sensor that changes
// class has moved; or for the second, while a device that is listed has yet to be heard.
constexpr Duration lower_lateness_after = 3s;
constexpr Duration unheard_device_awaited = 1min;
constexpr Duration review_lateness_every = 10s;
static_assert(2 * review_lateness_every < unchecked_min / 2, "the same review renews that tag");

// --- route.cpp

// The gateway judges a record by the clock that it read before the turn. If the process is paused
// within the turn, what arrives meanwhile would seem to come from the future.
constexpr Duration turn_length_max = 2 * reading_time_max;

// --- tcp_arrivals.cpp

// A frame that is less early than this keeps its read's arrival.
constexpr Duration early_from = 50ms;

// After a pause, frames wait this long for the one that may belie some of them. One whose time is
// then still too recent for its path, by more than the second, is taken for early.
constexpr Duration true_frame_awaited = 150ms;
constexpr Duration path_quickens_max = 100ms;

// --- waiting_files.cpp

constexpr Duration look_for_ended_runs_every = 200ms;

// --- read_plan.cpp

// Frames in a socket are lost with the process, so this counts towards what a kill can lose.
constexpr Duration gathering_max = 40ms;
static_assert(gathering_max + store_after + store_every < gateway::Spool::loss_max, "P11");

// Even the slowest devices gather for this long at a million frames a second, and less in
// proportion. Reading each as it came would take several cores, and delay pictures more.
constexpr Duration allowance_max = 4ms;

}  // namespace freezeframe::devices::timing
