#include "gateway/native_front_end.h"

namespace reelfs::gateway {
namespace {

template <typename... Requests>
void register_requests(rpc::Endpoint& endpoint, Gateway& gateway) {
  (endpoint.register_handler<Requests>(
       PeerRole::kClient,
       [&gateway](Requests request, rpc::CallContext call) {
         ActivityMeter& meter = gateway.get_meter();
         meter.count_request(request, call.identity->name, *call.peer_address);
         return meter.measure_call(Requests::kMethod, gateway.execute_request(std::move(request)));
       }),
   ...);
}

}  // namespace

void register_native_front_end(rpc::Endpoint& endpoint, Gateway& gateway) {
  register_requests<LookupRequest, CreateRequest, LinkRequest, RemoveRequest, RenameRequest,
                    ReadDirectoryRequest, GetDirectoryLayoutRequest, GetAttributesRequest,
                    SetAttributesRequest, CheckAccessRequest, ReadSymlinkRequest,
                    GetExtendedAttributeRequest, ListExtendedAttributesRequest,
                    SetExtendedAttributeRequest, OpenRequest, ReadRequest, WriteRequest,
                    AllocateRequest, SeekRequest, SetLockRequest, TestLockRequest,
                    CreateSessionRequest, KeepAliveRequest, CloseSessionRequest>(endpoint, gateway);
}

}  // namespace reelfs::gateway
