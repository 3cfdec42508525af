#include "formats/iec61850/scl.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <pugixml.hpp>

#include "base/fail.h"
#include "formats/characters.h"

namespace freezeframe::formats::iec61850 {
namespace {

using Node = pugi::xml_node;
using Path = std::vector<std::string>;

// No frame holds more values, and types may refer to each other in a circle.
constexpr std::size_t attributes_max = 4096;
constexpr std::size_t steps_max = 16 * attributes_max;
constexpr std::size_t depth_max = 16;

std::string text_of(Node node, const char* attribute) { return node.attribute(attribute).value(); }

template <class Number, class... Base>
std::optional<Number> number_in(std::string_view text, Base... base) {
  text = trim(text);
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// Some tools write every element with a prefix, as in <scl:IED>.
struct PrefixRemover : pugi::xml_tree_walker {
  bool for_each(Node& node) override {
    if (const std::string name = node.name(); name.starts_with(prefix))
      node.set_name(&name[prefix.size()]);
    return true;
  }
  std::string prefix;
};

class Types {
 public:
  explicit Types(Node templates) {
    for (const Node type : templates.children()) by_id_[{type.name(), text_of(type, "id")}] = type;
  }

  // What describes the parts of a logical node, a data object or a structure.
  Node of(Node node) const {
    const std::string_view kind = node.name();
    if (kind == "LN" || kind == "LN0") return find("LNodeType", text_of(node, "lnType"));
    return find(kind == "DO" || kind == "SDO" ? "DOType" : "DAType", text_of(node, "type"));
  }

  Node part_of(Node node, const Path& path) const {
    for (const std::string& name : path)
      node = of(node).find_child_by_attribute("name", name.c_str());
    return node;
  }

  // That which the logical node gives, or else that of its type.
  std::string value_of(Node logical, Path path, const Path& more) const {
    path.insert(path.end(), more.begin(), more.end());
    Node own = logical;
    for (const std::string& name : path) own = own.find_child_by_attribute("name", name.c_str());
    return std::string(trim((own.child("Val") ? own : part_of(logical, path)).child_value("Val")));
  }

 private:
  Node find(const char* kind, const std::string& id) const {
    const auto found = by_id_.find({kind, id});
    return found != by_id_.end() ? found->second : Node();
  }

  std::map<std::pair<std::string, std::string>, Node> by_id_;
};

struct Ied {
  std::map<std::string, Node> devices;                          // By `inst`.
  std::map<std::pair<std::string, std::string>, Node> logical;  // By that, and their own names.
};

Ied parts_of(Node node) {
  Ied ied;
  for (const Node point : node.children("AccessPoint")) {
    for (const Node device : point.child("Server").children("LDevice")) {
      ied.devices[text_of(device, "inst")] = device;
      for (const Node each : device.children()) {
        ied.logical[{text_of(device, "inst"), text_of(each, "prefix") + text_of(each, "lnClass") +
                                                  text_of(each, "inst")}] = each;
      }
    }
  }
  return ied;
}

// Lays one data set out flat.
class DataSetReader {
 public:
  DataSetReader(const Types& types, const Ied& ied) : types_(types), ied_(ied) {}

  Result<std::vector<Attribute>> read(Node set) {
    if (!set) return fail(ErrorCode::invalid, "it lacks that stream's data set");
    const bool spans_devices =
        !set.find_child([&](Node each) {
              return each.attribute("ldInst") &&
                     text_of(each, "ldInst") != text_of(set.child("FCDA"), "ldInst");
            })
             .empty();
    for (const Node member : set.children("FCDA")) {
      const std::string device = text_of(member, "ldInst");
      std::string name =
          text_of(member, "prefix") + text_of(member, "lnClass") + text_of(member, "lnInst");
      const auto logical = ied_.logical.find({device, name});
      logical_ = logical != ied_.logical.end() ? logical->second : Node();
      constraint_ = text_of(member, "fc");
      Path path;
      boost::split(path, text_of(member, "doName") + "." + text_of(member, "daName"),
                   [](char c) { return c == '.'; });
      std::erase(path, "");
      name = fmt::format("{}.{}", name, boost::join(path, "."));
      if (spans_devices) name = fmt::format("{}/{}", device, name);
      TRY(add(types_.part_of(logical_, path), path, name));
    }
    return std::move(attributes_);
  }

  double nominal_hertz() const { return nominal_hertz_; }

 private:
  Result<> add(Node node, const Path& path, const std::string& name) {
    if (node.attribute("fc") && text_of(node, "fc") != constraint_) return {};
    const unsigned count = node.attribute("count").as_uint();
    if (count == 0) return add_one(node, path, name);
    for (unsigned i = 0; i < count; ++i) TRY(add_one(node, path, fmt::format("{}.{}", name, i)));
    return {};
  }

  Result<> add_one(Node node, Path path, const std::string& name) {
    if (++steps_ > steps_max || attributes_.size() == attributes_max || path.size() > depth_max)
      return fail(ErrorCode::invalid, "its data set is too large at {}", quote(name));
    if (const std::string type = text_of(node, "bType"); !type.empty() && type != "Struct")
      return add_value({name, type}, path);
    const Node type = types_.of(node);
    if (!type) return fail(ErrorCode::invalid, "it lacks the type of {}", quote(name));
    path.emplace_back();
    for (const Node part : type.children()) {
      path.back() = text_of(part, "name");
      if (!path.back().empty()) TRY(add(part, path, name + "." + path.back()));
    }
    return {};
  }

  // An analogue value ends in "i" or "f", and its object has its unit and the scale of the former.
  Result<> add_value(Attribute attribute, Path path) {
    const bool is_integer = path.back() == "i";
    if (path.size() >= 3 && (is_integer || path.back() == "f")) {
      const bool is_angle = path.rbegin()[1] == "ang";
      const bool of_vector = path.size() > 3 && boost::iends_with(path.rbegin()[2], "cVal");
      path.resize(path.size() - (of_vector ? 3 : 2));
      const auto value = [&](const Path& more) { return types_.value_of(logical_, path, more); };
      attribute.unit =
          is_angle ? "deg" : value({"units", "multiplier"}) + value({"units", "SIUnit"});
      const std::string scales = !of_vector ? "sVC" : is_angle ? "angSVC" : "magSVC";
      if (is_integer)
        TRY(scale(attribute, value({scales, "scaleFactor"}), value({scales, "offset"})));
      const double hertz =
          number_in<double>(types_.value_of(logical_, {"HzRtg"}, {"setMag", "f"})).value_or(0);
      if (hertz >= 1 && hertz <= 1000) nominal_hertz_ = hertz;
    }
    attributes_.push_back(std::move(attribute));
    return {};
  }

  // 9-2LE and IEC 61869-9 fix the scales of instrument transformers, so a file may leave them out.
  Result<> scale(Attribute& attribute, const std::string& factor, const std::string& offset) const {
    const std::string kind = text_of(logical_, "lnClass");
    const bool is_fixed =
        attribute.name.ends_with(".instMag.i") && (kind == "TCTR" || kind == "TVTR");
    if (factor.empty()) attribute.unit.clear();
    if (is_fixed && attribute.unit.empty()) attribute.unit = kind == "TCTR" ? "A" : "V";
    if (is_fixed) attribute.scaling.scale = kind == "TCTR" ? 0.001 : 0.01;
    if (factor.empty()) return {};
    attribute.scaling = {number_in<double>(factor).value_or(NAN),
                         offset.empty() ? 0 : number_in<double>(offset).value_or(NAN)};
    if (std::isnormal(attribute.scaling.scale) && std::isfinite(attribute.scaling.offset))
      return {};
    return fail(ErrorCode::invalid, "the scale or offset of {} is no usable number",
                quote(attribute.name));
  }

  const Types& types_;
  const Ied& ied_;
  Node logical_;            // Of the member that is being read,
  std::string constraint_;  // and its functional constraint.
  std::vector<Attribute> attributes_;
  std::size_t steps_ = 0;
  double nominal_hertz_ = 0;
};

Address address_in(Node node) {
  const auto part = [&](const char* type) {
    std::string text = node.find_child_by_attribute("type", type).child_value();
    boost::ierase_first(text, "0x");
    std::erase_if(text, boost::is_any_of("-:"));
    return text;
  };
  return {number_in<std::uint16_t>(part("APPID"), 16),
          number_in<std::uint64_t>(part("MAC-Address"), 16)};
}

// By the names of the IED, the logical device and the control block. It has one on each network.
std::map<Path, std::vector<Address>> addresses_in(Node root) {
  std::map<Path, std::vector<Address>> addresses;
  for (const Node network : root.child("Communication").children("SubNetwork")) {
    for (const Node point : network.children("ConnectedAP")) {
      for (const Node each : point.children()) {
        addresses[{text_of(point, "iedName"), text_of(each, "ldInst"), text_of(each, "cbName")}]
            .push_back(address_in(each.child("Address")));
      }
    }
  }
  return addresses;
}

// How many parts of the address the block confirms, or -1 if it has only other addresses.
int agreement(const ControlBlock& block, const Address& heard) {
  int best = block.addresses.empty() ? 0 : -1;
  for (const Address& own : block.addresses) {
    const auto score = [](const auto& one, const auto& other) {
      return !one || !other ? 0 : one == other ? 1 : -2;
    };
    best =
        std::max(best, score(own.app_id, heard.app_id) + score(own.destination, heard.destination));
  }
  return best;
}

bool say_the_same(const ControlBlock& one, const ControlBlock& other) {
  const auto said = [](const ControlBlock& block) {
    return std::tie(block.revision, block.nominal_hertz, block.samples_a_second,
                    block.samples_a_cycle, *block.attributes);
  };
  return one.attributes && other.attributes && said(one) == said(other);
}

ControlBlock block_of(Node control, const std::string& ied, DataSetReader reader) {
  const Node zero = control.parent();
  ControlBlock block{.revision = control.attribute("confRev").as_uint(), .ied = ied};
  block.attributes = reader.read(
      zero.find_child_by_attribute("DataSet", "name", control.attribute("datSet").value()));
  if (control.name() == std::string_view("GSEControl")) {
    const std::string device = text_of(zero.parent(), "ldName");
    block.protocol = Protocol::goose;
    block.id = (device.empty() ? ied + text_of(zero.parent(), "inst") : device) + "/LLN0$GO$" +
               text_of(control, "name");
    return block;
  }
  block.protocol = Protocol::sv;
  block.id = text_of(control, "smvID");
  block.nominal_hertz = reader.nominal_hertz();
  const std::string unit = control.attribute("smpMod").as_string("SmpPerPeriod");
  if (unit == "SmpPerSec") block.samples_a_second = control.attribute("smpRate").as_uint();
  if (unit == "SmpPerPeriod") block.samples_a_cycle = control.attribute("smpRate").as_uint();
  return block;
}

}  // namespace

bool Scl::has_several(Protocol protocol, std::string_view id) const {
  return std::ranges::count_if(blocks, [&](const ControlBlock& block) {
           return block.protocol == protocol && block.id == id;
         }) > 1;
}

Scl::Found Scl::find(Protocol protocol, std::string_view id, const Address& address,
                     std::uint32_t revision) const {
  const auto fit = [&](const ControlBlock& block) {
    return std::pair(agreement(block, address), block.revision == revision);
  };
  std::vector<const ControlBlock*> best;
  for (const ControlBlock& block : blocks) {
    if (block.protocol != protocol || block.id != id) continue;
    if (!best.empty() && fit(block) > fit(*best.front())) best.clear();
    if (best.empty() || fit(block) == fit(*best.front())) best.push_back(&block);
  }
  if (best.empty()) return {};
  if (agreement(*best.front(), address) < 0)
    return {.doubt = "its streams of that name have another APPID or destination"};
  for (const ControlBlock* other : std::span(best).subspan(1)) {
    if (!say_the_same(*best.front(), *other))
      return {.doubt = "it has several streams of that name, which no address tells apart"};
  }
  return {best.front(), best.size() == 1};
}

Result<SclPtr> parse_scl(std::string_view text, std::string_view origin) {
  pugi::xml_document document;
  if (const pugi::xml_parse_result parsed = document.load_buffer(text.data(), text.size());
      !parsed) {
    const char* place =
        text.data() + std::clamp<std::ptrdiff_t>(parsed.offset, 0, std::ssize(text));
    return fail(ErrorCode::invalid, "{}: line {}: it is not sound XML: {}", origin,
                line_at(text, place), parsed.description());
  }
  Node root = document.document_element();
  const std::string name = root.name();
  PrefixRemover remover;
  remover.prefix = name.substr(0, name.find(':') + 1);
  if (name != remover.prefix + "SCL")
    return fail(ErrorCode::invalid, "{}: it is XML, but not SCL", origin);
  if (!remover.prefix.empty()) root.traverse(remover);

  const Types types(root.child("DataTypeTemplates"));
  auto addresses = addresses_in(root);
  auto scl = std::make_shared<Scl>();
  for (const Node node : root.children("IED")) {
    const Ied ied = parts_of(node);
    for (const auto& [instance, device] : ied.devices) {
      for (const char* kind : {"SampledValueControl", "GSEControl"}) {
        for (const Node control : device.child("LN0").children(kind)) {
          ControlBlock& block =
              scl->blocks.emplace_back(block_of(control, text_of(node, "name"), {types, ied}));
          block.addresses = addresses[{block.ied, instance, text_of(control, "name")}];
        }
      }
    }
  }
  return scl;
}

}  // namespace freezeframe::formats::iec61850
