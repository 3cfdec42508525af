#pragma once

#include "base/codec.h"
#include "wire/message.h"
#include "world/fabric.h"

namespace freezeframe::sim {

// Builds a message from the input a field at a time, with small numbers and instants near the
// present, since random bytes would never name a real stream. A few of each are extremes.
class Forger {
 public:
  explicit Forger(ByteSpan input) : in_(input) {}

  bool done() const { return in_.at_end(); }
  std::uint8_t byte() { return in_.next<std::uint8_t>(); }

  template <class T>
  void fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = byte() % 2 == 1;
    } else if constexpr (codec::is_a<T, std::chrono::time_point>) {
      value = T(Duration(number(start_of_run.time_since_epoch().count(), 1'000'000)));
    } else if constexpr (codec::is_a<T, std::chrono::duration>) {
      value = T(number(0, 1'000'000));
    } else if constexpr (codec::Scalar<T>) {
      value = static_cast<T>(number(0, 1));
    } else if constexpr (std::is_same_v<T, Batch>) {
      fill_batch(value);
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      value = SharedBytes(in_.take(byte() % 16));
    } else if constexpr (codec::List<T>) {
      value.resize(byte() % 4);
      for (auto& item : value) fill(item);
    } else if constexpr (codec::is_a<T, std::optional>) {
      value = byte() % 2 == 1 ? T(make<typename T::value_type>()) : T();
    } else if constexpr (codec::is_a<T, std::variant>) {
      boost::mp11::mp_with_index<std::variant_size_v<T>>(
          byte() % std::variant_size_v<T>,
          [&](auto index) { this->fill(value.template emplace<decltype(index)::value>()); });
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->fill(field); });
    }
  }

  template <class T>
  T make() {
    T value{};
    fill(value);
    return value;
  }

 private:
  std::int64_t number(std::int64_t origin, std::int64_t unit) {
    constexpr std::array<std::int64_t, 6> extremes{-1,
                                                   INT64_MIN,
                                                   INT64_MAX,
                                                   INT32_MAX,
                                                   beginning_of_time.time_since_epoch().count(),
                                                   end_of_time.time_since_epoch().count()};
    const std::uint8_t choice = byte();
    return choice < 224 ? origin + choice % 32 * unit : extremes.at(choice % extremes.size());
  }

  // With a right checksum, or it would get no further.
  void fill_batch(Batch& batch) {
    BatchContent content;
    for (int count = byte() % 4; count > 0; --count) {
      const Layout layout{field_of(static_cast<ChannelType>(byte() % 6), 3)};
      const Bytes values(size_of(layout), byte());
      const Record record{make<Key>(), make<Stamp>(), make<SensorTime>(), 0, &layout, values};
      (byte() % 4 == 3 ? content.rejected : content.saved).push_back(record);
    }
    content.reasons.resize(content.rejected.size(), make<Verdict>());
    fill(content.notes);
    const auto stream = make<StreamId>();
    const auto prefix = make<Prefix>();
    batch = encode_batch(stream, prefix.count, prefix.seal, content);
  }

  codec::Reader in_;
};

class Deaf final : public Machine {
  void on_message(Peer /*from*/, Message&& /*message*/, Now /*now*/) override {}
  void on_disconnect(Peer /*peer*/, Now /*now*/) override {}
  Uptime on_turn(Now /*now*/) override { return never; }
};

}  // namespace freezeframe::sim
