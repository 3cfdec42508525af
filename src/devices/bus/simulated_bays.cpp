#include "devices/bus/simulated_bays.h"

#include <sys/socket.h>

#include <boost/endian/conversion.hpp>
#include <cmath>
#include <future>
#include <numbers>
#include <thread>

#include "base/host.h"
#include "devices/bus/packet_ring.h"
#include "formats/iec61850/frames.h"
#include "runtime/clock.h"

namespace freezeframe::devices {
namespace {

using formats::iec61850::Protocol;

constexpr Duration trips_after = 20ms;
constexpr Duration opens_after = 80ms;
constexpr Duration closes_after = opens_after + 1s;
constexpr Duration first_repeat_after = 2ms;
constexpr Duration repeat_after_max = 500ms;

// A sample that came much later would be put in the next second, so it is not sent.
constexpr Duration behind_max = 300ms;

// The kernel takes about 2 us to send one.
constexpr unsigned frames_a_second_per_thread = 250'000;

constexpr std::size_t data_size = 64;
constexpr std::size_t count_from_end = data_size + 13;  // Past it lie confRev and smpSynch.

Bytes join(std::initializer_list<Bytes> parts) {
  Bytes all;
  for (const Bytes& part : parts) all.insert(all.end(), part.begin(), part.end());
  return all;
}

Bytes big(std::uint64_t number, std::size_t size) {
  Bytes bytes(size);
  for (; size > 0; number >>= 8) bytes[--size] = static_cast<std::uint8_t>(number);
  return bytes;
}

Bytes text(std::string_view words) { return {words.begin(), words.end()}; }

Bytes field(std::uint8_t tag, const Bytes& value) {
  return join({{tag},
               value.size() < 0x80 ? big(value.size(), 1) : big(0x82'0000 | value.size(), 3),
               value});
}

Bytes frame_of(Protocol protocol, unsigned bay, const Bytes& pdu) {
  const bool sampled = protocol == Protocol::sv;
  return join({big((sampled ? 0x010C'CD04'0000U : 0x010C'CD01'0000U) + bay % 0x200, 6),
               big(0x0200'0000'0000U + bay, 6), big(raw(protocol), 2),
               big((sampled ? 0x4000 : 0) + bay, 2), big(pdu.size() + 8, 2), big(0, 4), pdu});
}

class MergingUnit {
 public:
  MergingUnit(unsigned bay, unsigned together) {
    const Bytes sample = field(
        0x30, join({field(0x80, text(fmt::format("MU{:02}", bay))), field(0x82, big(0, 2)),
                    field(0x83, big(1, 4)), field(0x85, {2}), field(0x87, Bytes(data_size))}));
    Bytes samples;
    for (unsigned i = 0; i < together; ++i) samples = join({samples, sample});
    frame = frame_of(Protocol::sv, bay,
                     field(0x60, join({field(0x80, big(together, 1)), field(0xA2, samples)})));
    sample_size_ = sample.size();
  }

  // So many more follow it in the frame.
  void set_sample(std::size_t following, std::uint16_t count, ByteSpan data) {
    std::uint8_t* end = frame.data() + frame.size() - following * sample_size_;
    boost::endian::store_big_u16(end - count_from_end, count);
    std::ranges::copy(data, end - data_size);
  }

  Bytes frame;

 private:
  std::size_t sample_size_ = 0;
};

// A line of 132 kV that carries 400 A. `since_fault` is negative if it has had none.
std::array<std::uint8_t, data_size> measure(double cycles, Duration since_fault) {
  using std::numbers::pi;
  const bool is_open = since_fault >= opens_after && since_fault < closes_after;
  std::array<std::int32_t, 8> counts{};
  for (std::size_t phase = 0; phase < 3; ++phase) {
    const bool is_faulty = phase == 0 && since_fault >= 0s && since_fault < opens_after;
    const double angle = 2 * pi * (cycles - static_cast<double>(phase) / 3);
    const double amps = is_faulty ? 6000 * std::cos(angle - 4 * pi / 9)
                        : is_open ? 0
                                  : 400 * std::cos(angle - pi / 9);
    const double volts = (is_faulty ? 0.4 : 1) * 132'000 / std::numbers::sqrt3 * std::cos(angle);
    counts[3] += counts[phase] =
        static_cast<std::int32_t>(std::lround(amps * std::numbers::sqrt2 * 1000));
    counts[7] += counts[4 + phase] =
        static_cast<std::int32_t>(std::lround(volts * std::numbers::sqrt2 * 100));
  }
  std::array<std::uint8_t, data_size> data{};
  for (std::size_t i = 0; i < counts.size(); ++i)
    boost::endian::store_big_s32(&data[8 * i], counts[i]);
  return data;
}

// Its data set is the trip and the breaker's position, each with a quality.
class Relay {
 public:
  Relay(Instant started, std::optional<Instant> fault) : changes_{started} {
    if (fault)
      changes_.insert(changes_.end(),
                      {*fault + trips_after, *fault + opens_after, *fault + closes_after});
  }

  // The frame that is due, if any.
  Bytes next(Instant now) {
    if (state_ < changes_.size() && now >= changes_[state_]) {
      ++state_;
      repeats_ = 0;
      pause_ = first_repeat_after;
    } else if (now < due_) {
      return {};
    }
    due_ = now + pause_;
    pause_ = std::min(2 * pause_, repeat_after_max);
    const Duration changed = changes_[state_ - 1].time_since_epoch();
    const Bytes time =
        join({big(changed / 1s, 4), big((changed % 1s * (1 << 24)) / 1s, 3), {0x0A}});
    const Bytes good = field(0x84, {3, 0, 0});
    const Bytes entries = join({field(0x83, big(state_ == 2 ? 1 : 0, 1)), good,
                                field(0x84, big(state_ == 3 ? 0x0640 : 0x0680, 2)), good});
    return frame_of(
        Protocol::goose, 1,
        field(0x61, join({field(0x80, text("Relay01/LLN0$GO$Trip")),
                          field(0x81, big(4 * repeat_after_max / 1ms, 2)),
                          field(0x82, text("Relay01/LLN0$Trip")), field(0x83, text("Trip")),
                          field(0x84, time), field(0x85, big(state_, 1)),
                          field(0x86, big(repeats_++, 4)), field(0x87, {0}), field(0x88, {1}),
                          field(0x89, {0}), field(0x8A, {4}), field(0xAB, entries)})));
  }

 private:
  std::vector<Instant> changes_;
  std::size_t state_ = 0;
  std::uint32_t repeats_ = 0;
  Duration pause_{};
  Instant due_ = end_of_time;
};

Result<> send_all(const Descriptor& socket, std::span<const ByteSpan> frames,
                  const std::string& interface) {
  std::vector<iovec> parts(frames.size());
  std::vector<mmsghdr> messages(frames.size());
  for (std::size_t i = 0; i < frames.size(); ++i) {
    parts[i] = {const_cast<std::uint8_t*>(frames[i].data()), frames[i].size()};
    messages[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
  }
  for (std::size_t done = 0; done < frames.size();) {
    const int sent =
        ::sendmmsg(socket.get(), &messages[done], static_cast<unsigned>(frames.size() - done), 0);
    if (sent < 0 && errno != ENOBUFS && errno != EINTR) return fail_errno("send on", interface);
    done += sent > 0 ? sent : errno == ENOBUFS ? 1 : 0;  // A full link loses it, as any would.
  }
  return {};
}

// Sends for the bay `first`, and for each that is a multiple of `step` after it.
Result<std::uint64_t> serve_some(const SimulatedBays& bays, unsigned first, unsigned step,
                                 const std::function<bool()>& goes_on) {
  const Descriptor socket = TRY(open_packet_socket());
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_ifindex = TRY(find_interface(bays.interface))};
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return fail_errno("send on", bays.interface);
  std::vector<MergingUnit> units;
  for (unsigned bay = first; bay <= bays.count; bay += step) units.emplace_back(bay, bays.together);
  std::vector<ByteSpan> frames(units.size());
  std::ranges::transform(units, frames.begin(), &MergingUnit::frame);

  const Instant started = wall_now();
  const Instant fault =
      bays.fault_after && first == 1
          ? std::chrono::ceil<std::chrono::milliseconds>(started + *bays.fault_after)
          : end_of_time;
  Relay relay(started, fault != end_of_time ? std::optional(fault) : std::nullopt);
  std::uint64_t sent = 0;
  Instant ask_at = beginning_of_time;
  for (std::int64_t number =
           started.time_since_epoch() / 1ms * bays.rate / 1000 / bays.together * bays.together;
       ; number += bays.together) {
    const auto time_of = [&](std::int64_t each) {
      return Instant{each / bays.rate * 1s + each % bays.rate * Duration(1s) / bays.rate};
    };
    const Instant due = time_of(number + bays.together - 1);
    if (due >= ask_at && !goes_on()) return sent;
    if (due >= ask_at) ask_at = due + 1ms;
    std::this_thread::sleep_for(std::min<Duration>(due - wall_now(), 1s));
    if (wall_now() - due > behind_max) continue;
    for (unsigned place = 0; place < bays.together; ++place) {
      const auto count = static_cast<std::uint16_t>((number + place) % bays.rate);
      const double cycles = static_cast<double>(count) * bays.nominal_hertz() / bays.rate;
      const auto own = measure(cycles, time_of(number + place) - fault);
      const auto others = measure(cycles, -1s);
      for (MergingUnit& unit : units)
        unit.set_sample(bays.together - 1 - place, count, &unit == units.data() ? own : others);
    }
    TRY(send_all(socket, frames, bays.interface));
    sent += units.size() * bays.together;
    if (const Bytes goose = first == 1 ? relay.next(due) : Bytes(); !goose.empty())
      TRY(send_all(socket, std::array{ByteSpan(goose)}, bays.interface));
  }
}

}  // namespace

Result<std::uint64_t> serve(const SimulatedBays& bays, const std::function<bool()>& goes_on) {
  const unsigned threads =
      std::clamp(bays.count * bays.rate / bays.together / frames_a_second_per_thread + 1, 1U,
                 std::max(1U, std::thread::hardware_concurrency()));
  std::atomic<bool> ended = false;
  std::vector<std::future<Result<std::uint64_t>>> others;
  for (unsigned first = 2; first <= threads; ++first)
    others.push_back(
        std::async(std::launch::async, serve_some, bays, first, threads, [&] { return !ended; }));
  const Result<std::uint64_t> own = serve_some(bays, 1, threads, goes_on);
  ended = true;
  std::uint64_t sent = TRY(own);
  for (auto& other : others) sent += TRY(other.get());
  return sent;
}

}  // namespace freezeframe::devices
