#include "world/describe.h"

#include <boost/core/demangle.hpp>

#include "base/codec.h"
#include "world/world.h"

namespace freezeframe::sim {
namespace {

template <class T>
std::string_view type_name() {
  static const std::string full = boost::core::demangle(typeid(T).name());
  return std::string_view(full).substr(full.rfind(':') + 1);
}

template <class T>
std::string_view innermost_name(const T& value) {
  if constexpr (codec::is_a<T, std::variant>) {
    return std::visit([](const auto& alternative) { return innermost_name(alternative); }, value);
  } else {
    return type_name<T>();
  }
}

template <class T>
std::string text_of(const T& value);

template <class T>
std::string text_of_struct(const T& value) {
  std::vector<std::string> fields;
  boost::pfr::for_each_field(value, [&](const auto& field) { fields.push_back(text_of(field)); });
  return fmt::format("{{{}}}", fmt::join(fields, " "));
}

template <class T>
std::string text_of_list(const T& list) {
  std::vector<std::string> items;
  items.reserve(list.size());
  for (const auto& item : list) items.push_back(text_of(item));
  return fmt::format("[{}]", fmt::join(items, " "));
}

template <class T>
std::string text_of(const T& value) {
  using boost::mp11::mp_contains;
  using boost::mp11::mp_list;
  if constexpr (mp_contains<mp_list<NodeId, Nodes, Term, Config, Instant, ReplicaStatus>, T>()) {
    return show(value);
  } else if constexpr (mp_contains<mp_list<Incarnation, Nonce>, T>()) {
    return fmt::format("#{:03x}", raw(value) % 0x1000);
  } else if constexpr (mp_contains<mp_list<Bytes, SharedBytes>, T>()) {
    return fmt::format("{}B", value.size());
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::to_string(+raw(value));
  } else if constexpr (std::is_arithmetic_v<T> || std::is_same_v<T, std::string>) {
    return fmt::to_string(value);
  } else if constexpr (codec::is_a<T, std::chrono::duration>) {
    return show(start_of_run + value) + "ms";
  } else if constexpr (codec::is_a<T, std::chrono::time_point>) {
    return show(Instant(value.time_since_epoch()));
  } else if constexpr (codec::is_a<T, std::optional>) {
    return value ? text_of(*value) : "-";
  } else if constexpr (codec::is_a<T, std::variant>) {
    return std::visit([](const auto& alternative) { return text_of(alternative); }, value);
  } else if constexpr (codec::List<T>) {
    return text_of_list(value);
  } else {
    return text_of_struct(value);
  }
}

}  // namespace

std::string show(NodeId node) { return {static_cast<char>('A' + raw(node))}; }

std::string show(const Nodes& nodes) {
  std::string text;
  for (const NodeId node : nodes) text += show(node);
  return text;
}

std::string show(const Term& term) {
  return fmt::format("t{}{}", term.counter, show(term.proposer));
}

std::string show(const Config& config) {
  std::string text = fmt::format(
      "<{} {}{} first={} names={} bound={}", show(config.term), show(config.roster),
      config.next_roster.empty() ? "" : (config.joint ? "&" : "+") + show(config.next_roster),
      show(config.first_members), text_of(config.names), show(config.bound));
  for (const Stream& stream : config.streams) {
    text += fmt::format(" s{}/{}{}:{}={}@{}", raw(stream.id), stream.owner, stream.side ? "'" : "",
                        stream.closed ? "end" : "cut", stream.cut.count, show(stream.cut.seal));
  }
  return text + ">";
}

std::string show(const ReplicaStatus& status) {
  constexpr std::array roles{"absent", "failed", "recovering", "learner", "member", "retired"};
  return fmt::format("{} view={} frontier={} streams={} waiting_for={} {} {} {}",
                     roles.at(raw(status.role)), text_of(status.view), show(status.frontier),
                     text_of(status.streams), show(status.waiting_for), text_of(status.config),
                     status.trouble, status.tier ? status.tier->trouble : "");
}

std::string_view kind_of(const Message& message) { return innermost_name(message.body); }

std::string describe(const Message& message) {
  return fmt::format("g{} {}{}", raw(message.group), kind_of(message), text_of(message.body));
}

}  // namespace freezeframe::sim
